//! The frontend and the SDK, over real sockets, with a stand-in for the node behind them.

#![allow(clippy::unwrap_used, reason = "helpers of tests are tests too")]

mod access;
mod bad_input;
mod browsers;
mod console;
mod ended_tokens;
mod hostile;
mod http;
mod overload;
mod players;
mod proxies;
mod pushes;
mod sdk;
mod signing_keys;
mod silence;
mod stream;
mod support;
mod websocket;
