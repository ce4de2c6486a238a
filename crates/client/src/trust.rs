//! Which certificates a client accepts.

use std::sync::Arc;

use edgeward_api::{Error, Reason};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use tokio_rustls::TlsConnector;

/// Every node's certificate has this name.
const ANY_NODE: &str = "edgeward";

#[derive(Clone)]
pub(crate) struct Trust {
    /// Demands the host that was dialled.
    pub(crate) node: TlsConnector,
    /// Also accepts any node of the cluster, since a seed may be a tunnel or one name for them all.
    pub(crate) seed: TlsConnector,
}

impl Trust {
    pub(crate) fn new(ca_pem: &[u8]) -> Result<Self, Error> {
        let mut roots = rustls::RootCertStore::empty();
        let pem = edgeward_api::text::reader(ca_pem);
        roots.add_parsable_certificates(CertificateDer::pem_reader_iter(pem).map_while(Result::ok));
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
        let mut provider = rustls::crypto::ring::default_provider();
        // The library would begin with P-384, which costs both ends several times as much.
        provider.kx_groups.sort_by_key(|group| group.name() != rustls::NamedGroup::X25519);
        let provider = Arc::new(provider);
        let by_host = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
            .build()
            .map_err(|_| Error::new(Reason::Malformed, "the CA file holds no PEM certificate"))?;
        let mut node = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("the provider supports them")
            .with_webpki_verifier(by_host.clone())
            .with_no_client_auth();
        node.alpn_protocols = vec![b"h2".to_vec()];
        let mut seed = node.clone();
        // A session that was checked in one way must not be resumed in the other.
        seed.resumption = rustls::client::Resumption::default();
        seed.dangerous().set_certificate_verifier(Arc::new(AnyNode(by_host)));
        Ok(Self { node: Arc::new(node).into(), seed: Arc::new(seed).into() })
    }
}

#[derive(Debug)]
struct AnyNode(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for AnyNode {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let any = ServerName::try_from(ANY_NODE).expect("it is a name");
        let verify = |name| self.0.verify_server_cert(certificate, chain, name, ocsp, now);
        verify(&any).or_else(|_| verify(host))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
