//! The private half of a signing key. No node has one.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use edgeward_api::{Access, Error, Grant, Reason, json};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use rcgen::{KeyPair, PKCS_ED25519, PublicKeyData};

use crate::{ALL_KEYSPACES, Claims, PublicKey, provider, whole_keyspaces};

const ADMIN_TTL: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// Signs tokens with an Ed25519 key.
pub struct Signer {
    pair: KeyPair,
    id: String,
}

/// A signed token.
#[derive(Clone)]
pub struct Token {
    /// What to revoke it by. It is not a secret.
    pub id: String,
    /// What to send after "Bearer".
    pub secret: String,
    /// In milliseconds since 1970.
    pub expires_at_ms: u64,
}

impl Signer {
    /// Makes a new key.
    pub fn generate() -> Self {
        Self::new(KeyPair::generate_for(&PKCS_ED25519).expect("the system has random numbers"))
    }

    /// Reads a PKCS #8 key, such as `openssl genpkey -algorithm ed25519` writes.
    pub fn from_pem(text: &str) -> Result<Self, Error> {
        let pair = KeyPair::from_pem(text).ok().filter(|pair| pair.is_compatible(&PKCS_ED25519));
        let unusable = || Error::new(Reason::Malformed, "give an Ed25519 `PRIVATE KEY` in PEM");
        pair.map(Self::new).ok_or_else(unusable)
    }

    fn new(pair: KeyPair) -> Self {
        Self { id: public_key(&pair).fingerprint(), pair }
    }

    /// For a key that was added to the cluster under an ID other than its fingerprint.
    pub fn with_id(self, id: impl Into<String>) -> Self {
        Self { id: id.into(), ..self }
    }

    /// The private key, in the form of PKCS #8 that OpenSSL and most JWT libraries can read.
    pub fn to_pem(&self) -> String {
        // RFC 8410's header for a bare seed. `ring` appends the public key, which they refuse.
        const HEADER: &[u8; 16] =
            b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
        let seed = &self.pair.serialized_der()[HEADER.len()..][..32];
        let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
        let text =
            pem::encode_config(&pem::Pem::new("PRIVATE KEY", [HEADER, seed].concat()), config);
        let read_back = Self::from_pem(&text).map(|signer| signer.pair.public_key_raw().to_vec());
        assert_eq!(read_back.as_deref(), Ok(self.pair.public_key_raw()), "the seed was misplaced");
        text
    }

    /// What the cluster must be given.
    pub fn public_key(&self) -> PublicKey {
        public_key(&self.pair)
    }

    /// Signs a token. `expires_at` is rounded up to a whole second. It fails if no node would
    /// accept the subject or the grant from any key.
    pub fn sign(
        &self,
        subject: &str,
        grant: &Grant,
        expires_at: SystemTime,
    ) -> Result<Token, Error> {
        let expiry = expires_at.duration_since(UNIX_EPOCH).unwrap_or_default();
        // A node refuses a field that it does not know, so one that says nothing is left out.
        let mut grant = json::to_json(grant);
        grant.as_object_mut().expect("it is a message").retain(|name, it| {
            *it != false && (name != "feed_groups" || *it != serde_json::json!([]))
        });
        let claims = serde_json::json!({
            "sub": subject,
            "iat": UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as f64 / 1e3,
            "exp": expiry.as_secs() + u64::from(expiry.subsec_nanos() > 0),
            // Without this, two tokens could be identical, and revoking one would end both.
            "jti": format!("{:016x}", rand::random::<u64>()),
            "edgeward": grant,
        });
        provider::install();
        let header = Header { kid: Some(self.id.clone()), ..Header::new(Algorithm::EdDSA) };
        let key = EncodingKey::from_ed_der(self.pair.serialized_der());
        let secret = jsonwebtoken::encode(&header, &claims, &key).expect("the key was checked");
        let claims = Claims::read_unverified(&secret)?;
        Ok(Token { id: claims.id().to_owned(), expires_at_ms: claims.expires_at_ms(), secret })
    }

    /// A token that allows everything for a year.
    pub fn admin_token(&self) -> String {
        let rules = vec![whole_keyspaces(Access::Admin, &[ALL_KEYSPACES])];
        let grant = Grant { rules, ..Grant::default() };
        let token = self.sign("admin", &grant, SystemTime::now() + ADMIN_TTL);
        token.expect("the grant is valid").secret
    }
}

fn public_key(pair: &KeyPair) -> PublicKey {
    PublicKey::from_der(pair.subject_public_key_info()).expect("the pair is Ed25519")
}
