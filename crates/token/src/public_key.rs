//! The public half of a signing key.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use edgeward_api::{Error, Reason};
use jsonwebtoken::{Algorithm, DecodingKey};
use ring::digest::{SHA256, digest};
use x509_parser::oid_registry::{OID_EC_P256, OID_KEY_TYPE_EC_PUBLIC_KEY, OID_SIG_ED25519};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

const LABEL: &str = "PUBLIC KEY";
/// Anybody can make a node verify a signature, and larger keys make that expensive.
const RSA_BITS: std::ops::RangeInclusive<usize> = 2048..=4096;
const MAX_DER_BYTES: usize = 1024;

/// A key that verifies tokens. Its type decides their algorithm, whatever their headers say.
#[derive(Clone)]
pub struct PublicKey {
    der: Vec<u8>,
    algorithm: Algorithm,
    key: DecodingKey,
}

impl PublicKey {
    /// Reads what `openssl pkey -pubout` writes. An error never quotes the text, which may be a
    /// private key that was given by mistake.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        let block = pem::parse(text).ok().filter(|block| block.tag() == LABEL);
        block.and_then(|block| Self::from_der(block.into_contents())).ok_or_else(|| {
            let message = "give a PEM `PUBLIC KEY`: Ed25519, P-256, or RSA of 2048 to 4096 bits";
            Error::new(Reason::Malformed, message)
        })
    }

    pub(crate) fn from_der(der: Vec<u8>) -> Option<Self> {
        let (rest, info) = SubjectPublicKeyInfo::from_der(&der).ok()?;
        if !rest.is_empty() || der.len() > MAX_DER_BYTES {
            return None;
        }
        let (kind, bytes) = (&info.algorithm.algorithm, &*info.subject_public_key.data);
        let curve = info.algorithm.parameters.as_ref().and_then(|it| it.as_oid().ok());
        let (algorithm, key) = match info.parsed().ok()? {
            _ if *kind == OID_SIG_ED25519 && bytes.len() == 32 => {
                (Algorithm::EdDSA, DecodingKey::from_ed_der(bytes))
            }
            _ if *kind == OID_KEY_TYPE_EC_PUBLIC_KEY
                && curve == Some(OID_EC_P256)
                && bytes.len() == 65 =>
            {
                (Algorithm::ES256, DecodingKey::from_ec_der(bytes))
            }
            x509_parser::public_key::PublicKey::RSA(rsa) if RSA_BITS.contains(&rsa.key_size()) => {
                (Algorithm::RS256, DecodingKey::from_rsa_der(bytes))
            }
            _ => return None,
        };
        Some(Self { der, algorithm, key })
    }

    /// What [`Self::from_pem`] reads.
    pub fn to_pem(&self) -> String {
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        pem::encode_config(&pem::Pem::new(LABEL, self.der.clone()), config)
    }

    /// Identifies the key itself, and is its ID unless it is given another.
    pub fn fingerprint(&self) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(digest(&SHA256, &self.der))
    }

    pub(crate) fn algorithm(&self) -> Algorithm {
        self.algorithm
    }

    pub(crate) fn decoding_key(&self) -> &DecodingKey {
        &self.key
    }
}
