//! The native half of the Python SDK in `sdk/python`: the Rust client, with calls that block.
//!
//! It decides nothing. Routing, retries, request IDs, watches and transfers are the Rust client's, and
//! messages cross as the classes that are generated from the `.proto`.

mod connection;
mod messages;
mod runner;
mod streams;
mod transfers;
mod unforked;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::connection::Connection;
    #[pymodule_export]
    use crate::streams::{Feed, Timers, Watch};
    #[pymodule_export]
    use crate::transfers::Transfer;
}
