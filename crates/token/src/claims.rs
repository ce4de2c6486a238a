//! What a token says, and the check of its signature.

use std::fmt::Display;

use edgeward_api::{Access, Error, Grant, Reason, json};
use jsonwebtoken::Validation;
use jsonwebtoken::errors::ErrorKind;
use serde::Deserialize;

use crate::{PublicKey, Scope, provider};

/// Most proxies allow a header of this size.
const MAX_TOKEN_BYTES: usize = 8000;
const MAX_SUBJECT_BYTES: usize = 128;

/// A token's claims. They are well formed, but the caller must compare their times with its clock.
#[derive(Debug)]
pub struct Claims {
    id: String,
    subject: String,
    issued_ms: u64,
    not_before_ms: u64,
    expires_at_ms: u64,
    grant: Grant,
    scope: Scope,
}

/// Other claims are ignored, so that one token can serve other services too.
#[derive(Deserialize)]
struct Payload {
    sub: String,
    exp: f64,
    #[serde(default)]
    nbf: f64,
    /// It counts only if it is a number.
    #[serde(default)]
    iat: serde_json::Value,
    #[serde(deserialize_with = "json::unambiguous")]
    edgeward: serde_json::Value,
}

/// The ID of the key that a token says it was signed with.
pub fn key_id(token: &str) -> Result<String, Error> {
    check_size(token)?;
    let header = jsonwebtoken::decode_header(token)
        .map_err(|_| bad("it is not a JWT that is signed with EdDSA, ES256 or RS256"))?;
    header.kid.ok_or_else(|| bad("its header has no `kid`"))
}

impl Claims {
    /// Checks the signature, and that `cluster` is in the token's audience if it has one.
    pub fn verify(token: &str, key: &PublicKey, cluster: &str) -> Result<Self, Error> {
        check_size(token)?;
        provider::install();
        let mut validation = Validation::new(key.algorithm());
        // The library would use this machine's clock, and nodes go by the agreed time.
        validation.validate_exp = false;
        validation.set_audience(&[cluster]);
        let decoded = jsonwebtoken::decode(token, key.decoding_key(), &validation);
        let decoded = decoded.map_err(|error| match error.kind() {
            ErrorKind::InvalidAlgorithm => bad(format!("its key takes only {:?}", key.algorithm())),
            ErrorKind::InvalidSignature | ErrorKind::Base64(_) => bad("its signature is wrong"),
            ErrorKind::InvalidAudience => bad(format!("its `aud` does not include {cluster:?}")),
            _ => bad(error),
        })?;
        Self::new(token, decoded.claims)
    }

    /// For showing a token to a person. Anybody can make a token that passes this.
    pub fn read_unverified(token: &str) -> Result<Self, Error> {
        check_size(token)?;
        Self::new(token, jsonwebtoken::dangerous::insecure_decode_claims(token).map_err(bad)?)
    }

    fn new(token: &str, payload: Payload) -> Result<Self, Error> {
        let Payload { sub: subject, exp, nbf, iat, edgeward } = payload;
        if !(1..=MAX_SUBJECT_BYTES).contains(&subject.len()) || subject.contains(char::is_control) {
            return Err(bad(format!(
                "its `sub` must be one line of 1 to {MAX_SUBJECT_BYTES} bytes"
            )));
        }
        // An unknown field is an error here, so that a misspelt limit is never skipped.
        let in_claim = |error: Error| bad(format!("in its `edgeward` claim, {error}"));
        let grant: Grant = json::from_json(&edgeward).map_err(in_claim)?;
        let scope = Scope::new(grant.rules.clone()).map_err(in_claim)?;
        let is_admin = grant.rules.iter().any(|rule| rule.access() == Access::Admin);
        if is_admin && (scope.is_narrow() || grant.rate > 0) {
            return Err(bad("admin access cannot be combined with a rate or with narrow rules"));
        }
        let (not_before_ms, expires_at_ms) = ((nbf * 1e3) as u64, (exp * 1e3) as u64);
        // The signature is left out, because a holder can turn an ECDSA signature into another
        // valid one, and would escape a revocation.
        let (signed, _) = token.rsplit_once('.').expect("the library found three parts");
        let id = format!("{expires_at_ms:x}-{:.16}", blake3::hash(signed.as_bytes()).to_hex());
        let issued_ms = (iat.as_f64().unwrap_or(0.0) * 1e3) as u64;
        Ok(Self { id, subject, issued_ms, not_before_ms, expires_at_ms, grant, scope })
    }

    /// What to revoke the token by: its expiry and a hash, both in hex. The expiry lets a
    /// revocation be dropped once it no longer matters.
    pub fn id(&self) -> &str {
        &self.id
    }

    /// Who the token is for.
    pub fn subject(&self) -> &str {
        &self.subject
    }

    /// When it says that it was made, in milliseconds since 1970, or zero.
    pub fn issued_ms(&self) -> u64 {
        self.issued_ms
    }

    /// In milliseconds since 1970, or zero.
    pub fn not_before_ms(&self) -> u64 {
        self.not_before_ms
    }

    /// In milliseconds since 1970.
    pub fn expires_at_ms(&self) -> u64 {
        self.expires_at_ms
    }

    /// The `edgeward` claim.
    pub fn grant(&self) -> &Grant {
        &self.grant
    }

    /// What the grant's rules allow.
    pub fn scope(&self) -> &Scope {
        &self.scope
    }
}

fn check_size(token: &str) -> Result<(), Error> {
    let too_long = || bad(format!("it is longer than {MAX_TOKEN_BYTES} bytes"));
    (token.len() <= MAX_TOKEN_BYTES).then_some(()).ok_or_else(too_long)
}

fn bad(why: impl Display) -> Error {
    Error::new(Reason::BadToken, format!("the token cannot be used: {why}"))
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
    use jsonwebtoken::{Algorithm, EncodingKey, Header};
    use proptest::prelude::*;
    use ring::hmac;
    use serde_json::{Value, json};

    use super::*;
    use crate::Signer;

    /// Signs whatever it is given, as a faulty login service would.
    fn verify_claims(changes: &Value) -> Result<Claims, Error> {
        let rule = json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["ada"] });
        let mut claims = json!({ "sub": "ada", "exp": 2e9, "edgeward": { "rules": [rule] } });
        let fields = claims.as_object_mut().unwrap();
        fields.extend(changes.as_object().unwrap().clone());
        fields.retain(|_, value| !value.is_null());
        provider::install();
        let signer = Signer::generate();
        let key = EncodingKey::from_ed_der(pem::parse(signer.to_pem()).unwrap().contents());
        let token = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key).unwrap();
        Claims::verify(&token, &signer.public_key(), "prod")
    }

    #[test]
    fn a_token_has_no_field_that_it_does_not_use_so_earlier_releases_take_it() {
        provider::install();
        let token = Signer::generate().admin_token();
        let claims = BASE64.decode(token.split('.').nth(1).unwrap()).unwrap();
        let claims = String::from_utf8(claims).unwrap();
        assert!(!claims.contains("feed_groups") && !claims.contains("shares_request_ids"));
    }

    #[test]
    fn foreign_claims_are_ignored_but_a_flaw_in_ours_is_named() {
        verify_claims(&json!({ "iss": "login", "email": "a@b", "aud": ["chat", "prod"] })).unwrap();
        let admin = json!({ "access": "admin", "keyspaces": ["*"], "key_prefixes": [""] });
        for (changes, complaint) in [
            (json!({ "aud": "staging" }), "aud"),
            (json!({ "exp": null }), "exp"),
            (json!({ "exp": "2000000000" }), "invalid type"),
            (json!({ "sub": "a\nb" }), "sub"),
            (json!({ "edgeward": null }), "edgeward"),
            (json!({ "edgeward": { "rate_limit": 5 } }), "rate_limit"),
            (json!({ "edgeward": { "rules": [{ "access": 7 }] } }), "access"),
            (json!({ "edgeward": { "rules": [{ "access": "write" }] } }), "all keys"),
            (json!({ "edgeward": { "rules": [admin] } }), "all partitions"),
            (json!({ "padding": "x".repeat(8000) }), "longer"),
        ] {
            let error = verify_claims(&changes).unwrap_err();
            assert_eq!(error.reason(), Reason::BadToken);
            assert!(error.message.contains(complaint), "{error}");
        }
    }

    /// Go writes a list that was never set as null.
    #[test]
    fn a_null_list_in_a_grant_is_an_empty_one() {
        let grant = |unset: Value| {
            let rule = json!({ "access": "edit", "keyspaces": ["local"], "partitions": ["ada"], "partition_prefixes": unset });
            verify_claims(&json!({ "edgeward": { "rules": [rule], "adds_key": null } }))
                .unwrap()
                .grant
        };
        assert_eq!(grant(Value::Null), grant(json!([])));
    }

    #[test]
    fn the_header_cannot_choose_another_algorithm() {
        let signer = Signer::generate();
        let (key, token) = (signer.public_key(), signer.admin_token());
        let payload = token.split('.').nth(1).unwrap();
        let raw = key.decoding_key().try_get_as_bytes().unwrap();
        for algorithm in ["none", "None", "HS256", "ES256", "RS256"] {
            let header = json!({ "alg": algorithm, "kid": key.fingerprint() }).to_string();
            let signed = format!("{}.{payload}", BASE64.encode(header));
            let mac =
                |secret| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), signed.as_ref());
            for signature in [&[][..], mac(raw).as_ref(), mac(key.to_pem().as_bytes()).as_ref()] {
                let forged = format!("{signed}.{}", BASE64.encode(signature));
                assert_eq!(
                    Claims::verify(&forged, &key, "c").unwrap_err().reason(),
                    Reason::BadToken
                );
            }
        }
    }

    proptest! {
        #[test]
        fn no_altered_token_passes(place: prop::sample::Index, replacement in "[-_.=0-9A-Za-z]{0,2}") {
            let signer = Signer::generate();
            let (key, token) = (signer.public_key(), signer.admin_token());
            let (mut altered, place) = (token.clone(), place.index(token.len()));
            altered.replace_range(place..=place, &replacement);
            prop_assert_eq!(Claims::verify(&altered, &key, "c").is_ok(), altered == token);
            prop_assert!(Claims::verify(&token, &Signer::generate().public_key(), "c").is_err());
        }
    }

    #[test]
    fn a_plain_token_has_only_the_fields_that_a_node_of_level_3_knows() {
        let token = Signer::generate().admin_token();
        let payload = BASE64.decode(token.split('.').nth(1).unwrap()).unwrap();
        let claims: serde_json::Value = serde_json::from_slice(&payload).unwrap();
        let fields = Vec::from_iter(claims["edgeward"].as_object().unwrap().keys());
        assert!(
            fields.iter().all(|it| ["rules", "rate", "adds_key"].contains(&it.as_str())),
            "{fields:?}"
        );
    }

    #[test]
    fn a_grant_with_a_field_twice_is_refused() {
        let read = |grant| {
            let text = format!(r#"{{ "sub": "ada", "exp": 1, "edgeward": {grant} }}"#);
            serde_json::from_str::<Payload>(&text).is_ok()
        };
        assert!(read(r#"{ "rules": [{ "key_prefixes": ["ada/"] }] }"#));
        assert!(!read(r#"{ "rules": [{ "key_prefixes": ["ada/"], "key_prefixes": [""] }] }"#));
    }
}
