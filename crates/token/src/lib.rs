//! Tokens, which are JWTs. `docs/reference/tokens.md` is their specification.
//!
//! A [`Signer`] makes them, away from the nodes. [`Claims::verify`] checks one against a
//! [`PublicKey`], and its [`Scope`] then says which requests it allows. The server decides which
//! keys are trusted, and what time it is.

mod claims;
mod provider;
mod public_key;
mod scope;
mod signer;

pub use claims::{Claims, key_id};
pub use public_key::PublicKey;
pub use scope::{ALL_KEYSPACES, Role, Scope, check_no_transfer_record, whole_keyspaces};
pub use signer::{Signer, Token};
