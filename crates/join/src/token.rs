//! The join token, which lets each end of the exchange recognise the other.

use std::fmt;
use std::str::FromStr;

use anyhow::Context;
use rustls::pki_types::CertificateDer;

const PREFIX: &str = "ewjoin1";

/// A secret that proves the node to the listener, and a hash that proves the listener to the node.
/// kubeadm's bootstrap tokens pin their server in the same way.
#[derive(Clone)]
pub struct JoinToken {
    secret: u128,
    pin: u128,
}

impl JoinToken {
    pub(crate) fn generate(certificate: &CertificateDer<'_>) -> Self {
        Self { secret: rand::random(), pin: pin(certificate) }
    }

    pub(crate) fn pins(&self, certificate: &CertificateDer<'_>) -> bool {
        self.pin == pin(certificate)
    }

    /// Takes the same time however much of `text` is right, because hashes compare in that way.
    pub(crate) fn matches(&self, text: &str) -> bool {
        blake3::hash(text.as_bytes()) == blake3::hash(self.to_string().as_bytes())
    }
}

fn pin(certificate: &CertificateDer<'_>) -> u128 {
    let hash = blake3::hash(certificate);
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl fmt::Display for JoinToken {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}-{:032x}-{:032x}", self.secret, self.pin)
    }
}

impl FromStr for JoinToken {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let number = |hex: &str| u128::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 32);
        let parse = || match text.trim().split('-').collect::<Vec<_>>()[..] {
            [PREFIX, secret, pin] => Some(Self { secret: number(secret)?, pin: number(pin)? }),
            _ => None,
        };
        parse().context("this is not a join token: `edgeward init` and `cluster invite` print one")
    }
}
