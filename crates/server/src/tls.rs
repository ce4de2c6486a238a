//! A node's TLS settings, which follow the secrets folder as it changes.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use edgeward_node::WIRE_VERSION;
use edgeward_topology::NodeId;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ParsedCertificate, WebPkiClientVerifier};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};
use tokio::sync::watch;

use crate::secrets::{node_name, read};
use crate::{Secrets, SecretsError};

/// Who this node is, and whom it trusts. Connections keep the settings that they began with.
#[derive(Clone)]
pub(crate) struct Tls {
    secrets: Secrets,
    cluster: u64,
    me: NodeId,
    current: watch::Sender<Arc<Identity>>,
}

pub(crate) struct Identity {
    pub(crate) dialling_peers: Arc<ClientConfig>,
    pub(crate) accepting_peers: Arc<ServerConfig>,
    accepting_clients: Arc<ServerConfig>,
    pub(crate) expiry_unix_s: i64,
    texts: Texts,
}

/// The authority, the certificate and the key, as PEM.
type Texts = [String; 3];

impl Tls {
    pub(crate) fn load(secrets: &Secrets, cluster: u64, me: NodeId) -> Result<Self, SecretsError> {
        let identity = Identity::new(secrets, cluster, me, read_texts(secrets, me)?)?;
        let current = watch::Sender::new(Arc::new(identity));
        Ok(Self { secrets: secrets.clone(), cluster, me, current })
    }

    /// Tells whether anything changed. After an error the old settings stay in force.
    pub(crate) fn reload(&self) -> Result<bool, SecretsError> {
        let texts = read_texts(&self.secrets, self.me)?;
        if texts == self.current().texts {
            return Ok(false);
        }
        let identity = Identity::new(&self.secrets, self.cluster, self.me, texts)?;
        self.current.send_replace(Arc::new(identity));
        Ok(true)
    }

    pub(crate) fn cluster(&self) -> u64 {
        self.cluster
    }

    pub(crate) fn current(&self) -> Arc<Identity> {
        self.current.borrow().clone()
    }
}

fn read_texts(secrets: &Secrets, me: NodeId) -> Result<Texts, SecretsError> {
    let (certificate, key) = (secrets.certificate_path(me), secrets.key_path(me));
    Ok([read(&secrets.ca_path())?, read(&certificate)?, read(&key)?])
}

impl Identity {
    /// A node that dials the client port offers the peers' protocol, and must show its certificate.
    /// Nobody else is asked for one, since a browser would prompt its user.
    pub(crate) fn for_client_port(&self, hello: &ClientHello<'_>) -> Arc<ServerConfig> {
        let mut offered = hello.alpn().into_iter().flatten();
        match offered.any(|name| self.accepting_peers.alpn_protocols.iter().any(|it| it == name)) {
            true => self.accepting_peers.clone(),
            false => self.accepting_clients.clone(),
        }
    }

    fn new(
        secrets: &Secrets,
        cluster: u64,
        me: NodeId,
        texts: Texts,
    ) -> Result<Self, SecretsError> {
        let (ca_path, path) = (secrets.ca_path(), secrets.certificate_path(me));
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates(&texts[0], &ca_path)?);
        let (roots, provider) = (Arc::new(roots), provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let verifier = verifier.build().map_err(blame(&ca_path))?;
        let key = PrivateKeyDer::from_pem_slice(texts[2].as_bytes())
            .map_err(|_| blame(&secrets.key_path(me))("it holds no private key"))?;

        // What every peer would refuse is better refused here, with the file's name.
        let chain = certificates(&texts[1], &path)?;
        verifier
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .map_err(blame(&path))?;
        if !names_node(&chain[0], cluster, me) {
            return Err(blame(&path)(format!(
                "it was not issued to {me} of this cluster. If the topology file was edited, its \
                 name and founding nodes must stay as they were, and new nodes need `added = true`"
            )));
        }
        let (_, parsed) = x509_parser::parse_x509_certificate(&chain[0]).map_err(blame(&path))?;
        let expiry_unix_s = parsed.validity().not_after.timestamp();

        let configure = || -> Result<Self, rustls::Error> {
            let only_new = [&rustls::version::TLS13];
            let mut dialling = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&only_new)?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let mut accepting = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&only_new)?
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            let mut clients = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(chain.clone(), key)?;
            // The hello travels in the clear, so its version is agreed again under TLS.
            dialling.alpn_protocols = vec![format!("edgeward-peer/{WIRE_VERSION}").into()];
            accepting.alpn_protocols.clone_from(&dialling.alpn_protocols);
            // Resuming would save no round trip, and would skip the check of the certificate.
            accepting.send_tls13_tickets = 0;
            clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
            clients.ignore_client_order = true;
            Ok(Self {
                dialling_peers: dialling.into(),
                accepting_peers: accepting.into(),
                accepting_clients: clients.into(),
                expiry_unix_s,
                texts,
            })
        };
        configure().map_err(blame(&path))
    }
}

/// What a dialler expects on the certificate of `node`.
pub(crate) fn server_name(cluster: u64, node: NodeId) -> ServerName<'static> {
    node_name(cluster, node).try_into().expect("letters, digits and dots make a name")
}

/// Whether a certificate, whose signature is checked elsewhere, was issued to this very node.
pub(crate) fn names_node(certificate: &CertificateDer<'_>, cluster: u64, node: NodeId) -> bool {
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &server_name(cluster, node)))
        .is_ok()
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds in seconds")]
pub(crate) fn provider() -> Arc<CryptoProvider> {
    let mut provider = ring::default_provider();
    // The cheapest suite, on processors with AES instructions.
    let cheapest = CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != cheapest);
    Arc::new(provider)
}

fn certificates(text: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, SecretsError> {
    let parsed = CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let parsed = parsed.ok().filter(|certificates| !certificates.is_empty());
    parsed.ok_or_else(|| blame(path)("it holds no certificate"))
}

fn blame<E: Display>(path: &Path) -> impl FnOnce(E) -> SecretsError {
    |why| SecretsError::Unusable { path: path.to_owned(), why: why.to_string() }
}
