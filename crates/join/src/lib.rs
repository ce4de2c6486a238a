//! The exchange in which a new node trades a join token for its identity.
//!
//! The operator's command, which holds the certificate authority's key, opens a [`Listener`] and
//! prints its [`JoinToken`]. The node opens an [`Application`], and sends the token with its public
//! key. It gets back a number, a certificate and the topology, and confirms once it has saved them.
//!
//! The token's secret exists only in the listener's memory, so no token outlives its command. This
//! crate checks tokens and their expiry. Its caller decides whom to admit, and how often.

mod application;
mod listener;
mod messages;
mod token;

pub use application::Application;
pub use listener::{Applicant, Listener};
pub use messages::{Grant, Request};
pub use token::JoinToken;

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds in seconds")]
fn provider() -> std::sync::Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
