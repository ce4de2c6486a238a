//! A node's TLS settings, which follow the secrets folder as it changes.

use std::path::Path;
use std::sync::{Arc, Mutex};

use edgeward_node::WIRE_VERSION;
use edgeward_topology::NodeId;
use rustls::client::WebPkiServerVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use time::OffsetDateTime;
use tokio::sync::watch;

use crate::certificates::{blame, certificates, has_name, provider, x25519_provider};
use crate::peer_dates::{Calendar, Dated};
use crate::public_certificate::{PublicCertificate, Resolver};
use crate::regulars::MarkedTickets;
use crate::secrets::{node_name, read};
use crate::successors::Successors;
use crate::terms::{Term, Terms};
use crate::{Secrets, SecretsError};

/// Most clients see nothing of a record until all of it has come. On a slow link, one of the usual
/// 16 KiB takes so long that they would take the node for dead.
const CLIENT_RECORD_BYTES: usize = 4 << 10;

/// Who this node is, and whom it trusts. Connections keep the settings that they began with.
#[derive(Clone)]
pub(crate) struct Tls {
    secrets: Secrets,
    cluster: u64,
    me: NodeId,
    public: Option<PublicCertificate>,
    calendar: Calendar,
    current: watch::Sender<Arc<Identity>>,
    /// Held from reading the files to using them, so that a reload cannot undo a renewal.
    changing: Arc<Mutex<()>>,
}

pub(crate) struct Identity {
    pub(crate) dialling_peers: Arc<ClientConfig>,
    pub(crate) accepting_peers: Arc<ServerConfig>,
    accepting_clients: Arc<ServerConfig>,
    /// For those that lack X25519.
    accepting_others: Arc<ServerConfig>,
    resolver: Arc<Resolver>,
    own: Term,
    authority: Term,
    texts: Texts,
}

/// The authority, the certificate and the key, as PEM.
type Texts = [String; 3];

impl Tls {
    pub(crate) fn load(
        secrets: &Secrets,
        cluster: u64,
        me: NodeId,
        public: Option<PublicCertificate>,
    ) -> Result<Self, SecretsError> {
        let (texts, calendar) = (read_texts(secrets, me)?, Calendar::default());
        let identity = Identity::new(secrets, (cluster, me), texts, public.clone(), &calendar)?;
        let current = watch::Sender::new(Arc::new(identity));
        Ok(Self {
            secrets: secrets.clone(),
            cluster,
            me,
            public,
            calendar,
            current,
            changing: Arc::default(),
        })
    }

    /// Tells whether anything changed. After an error the old settings stay in force.
    pub(crate) fn reload(&self) -> Result<bool, SecretsError> {
        let _alone = self.changing.lock().expect("no holder panics");
        let texts = read_texts(&self.secrets, self.me)?;
        if texts == self.current().texts {
            return Ok(false);
        }
        self.current.send_replace(Arc::new(self.replacement(texts)?));
        Ok(true)
    }

    /// Saves and uses a certificate, if it is valid now, and it outlasts the present one or that has yet to begin.
    /// So whoever offers one can do no harm, not even with an old one of this node's.
    pub(crate) fn install(&self, pem: &str) -> Result<(), SecretsError> {
        let _alone = self.changing.lock().expect("no holder panics");
        let (secrets, current) = (&self.secrets, self.current());
        let path = secrets.certificate_path(self.me);
        if certificates(pem, &path)?.len() > 1 {
            return Err(blame(&path)("it holds several certificates"));
        }
        let texts = [read(&secrets.ca_path())?, pem.into(), read(&secrets.key_path(self.me))?];
        let identity = self.replacement(texts)?;
        let is_no_gain = identity.own.ends <= current.own.ends && self.has_begun(current.own);
        if is_no_gain && identity.texts != current.texts {
            return Err(blame(&path)("it ends no later than the one in use"));
        }
        secrets.save_certificate(self.me, pem)?;
        self.current.send_replace(Arc::new(identity));
        Ok(())
    }

    /// Clients would refuse one that has yet to begin, so that replaces none.
    fn replacement(&self, texts: Texts) -> Result<Identity, SecretsError> {
        let Self { secrets, cluster, me, public, calendar, .. } = self;
        let identity = Identity::new(secrets, (*cluster, *me), texts, public.clone(), calendar)?;
        match self.has_begun(identity.own) {
            true => Ok(identity),
            false => Err(blame(&secrets.certificate_path(*me))("it has yet to begin")),
        }
    }

    pub(crate) fn has_begun(&self, term: Term) -> bool {
        term.begins <= OffsetDateTime::UNIX_EPOCH + self.calendar.since_1970()
    }

    pub(crate) fn calendar(&self) -> &Calendar {
        &self.calendar
    }

    /// The file of the certificate in use.
    pub(crate) fn pem(&self) -> String {
        self.current().texts[1].clone()
    }

    /// Those that came with the certificate in use.
    pub(crate) fn successors(&self) -> Option<Successors> {
        Successors::of(&self.current().texts[1])
    }

    pub(crate) fn public(&self) -> Option<&PublicCertificate> {
        self.public.as_ref()
    }

    /// Whether a client that asks for this host is shown the public certificate.
    pub(crate) fn is_public(&self, host: &str) -> bool {
        self.current().resolver.public_for(host).is_some()
    }

    pub(crate) fn terms(&self) -> Terms {
        let Identity { own, authority, .. } = *self.current();
        let goes_on =
            |it: &Successors| it.sealed.iter().any(|next| next.ends > own.ends.unix_timestamp());
        let openers = self.successors().filter(goes_on).map_or(Vec::new(), |it| it.openers);
        Terms { own, authority, public: self.public().map(PublicCertificate::term), openers }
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

type Trust = (Arc<RootCertStore>, Arc<dyn ClientCertVerifier>);

fn trust(authorities: &[CertificateDer<'static>], path: &Path) -> Result<Trust, SecretsError> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities.iter().cloned());
    let roots = Arc::new(roots);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
    Ok((roots, verifier.build().map_err(blame(path))?))
}

/// Of the authorities that vouch for a chain, the one that lasts longest. rustls ignores their dates,
/// but most clients do not.
fn authority_term(
    authorities: &[CertificateDer<'static>],
    chain: &[CertificateDer<'_>],
    now: UnixTime,
    path: &Path,
) -> Result<Term, SecretsError> {
    let terms = authorities.chunks(1).filter_map(|one| {
        trust(one, path).ok()?.1.verify_client_cert(&chain[0], &chain[1..], now).ok()?;
        Term::of(&one[0], path).ok()
    });
    terms.max_by_key(|term| term.ends).ok_or_else(|| blame(path)("its dates cannot be read"))
}

impl Identity {
    /// A node that dials the client port offers the peers' protocol, and must show its certificate.
    /// Nobody else is asked for one, since a browser would prompt its user.
    pub(crate) fn for_client_port(&self, hello: &ClientHello<'_>) -> Arc<ServerConfig> {
        let mut offered = hello.alpn().into_iter().flatten();
        match offered.any(|name| self.accepting_peers.alpn_protocols.iter().any(|it| it == name)) {
            true => self.accepting_peers.clone(),
            false if hello.named_groups().is_some_and(|it| it.contains(&NamedGroup::X25519)) => {
                self.accepting_clients.clone()
            }
            false => self.accepting_others.clone(),
        }
    }

    fn new(
        secrets: &Secrets,
        (cluster, me): (u64, NodeId),
        texts: Texts,
        public: Option<PublicCertificate>,
        calendar: &Calendar,
    ) -> Result<Self, SecretsError> {
        let (ca_path, path) = (secrets.ca_path(), secrets.certificate_path(me));
        let authorities = certificates(&texts[0], &ca_path)?;
        let (roots, verifier) = trust(&authorities, &ca_path)?;
        let provider = provider();
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone());
        let of_servers = Dated::new(of_servers.build().map_err(blame(&ca_path))?, calendar);
        let key = PrivateKeyDer::from_pem_slice(texts[2].as_bytes())
            .map_err(|_| blame(&secrets.key_path(me))("it holds no private key"))?;

        // What every peer would refuse is better refused here, with the file's name.
        let chain = certificates(&texts[1], &path)?;
        let now = calendar.time_for(&chain[0], &chain[1..]);
        verifier.verify_client_cert(&chain[0], &chain[1..], now).map_err(blame(&path))?;
        if !names_node(&chain[0], cluster, me) {
            return Err(blame(&path)(format!(
                "it was not issued to {me} of this cluster. If the topology file was edited, its \
                 name and founding nodes must stay as they were, and new nodes need `added = true`"
            )));
        }
        let term = Term::of(&chain[0], &path)?;
        let authority = authority_term(&authorities, &chain, now, &ca_path)?;

        let configure = || -> Result<Self, rustls::Error> {
            let only_new = [&rustls::version::TLS13];
            let mut dialling = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&only_new)?
                .dangerous()
                .with_custom_certificate_verifier(of_servers)
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let mut accepting = ServerConfig::builder_with_provider(x25519_provider())
                .with_protocol_versions(&only_new)?
                .with_client_cert_verifier(Dated::new(verifier, calendar))
                .with_single_cert(chain.clone(), key.clone_key())?;
            let own = CertifiedKey::from_der(chain, key, &provider)?;
            let resolver = Arc::new(Resolver::new(own, public));
            // The hello travels in the clear, so its version is agreed again under TLS.
            dialling.alpn_protocols = vec![format!("edgeward-peer/{WIRE_VERSION}").into()];
            accepting.alpn_protocols.clone_from(&dialling.alpn_protocols);
            // Resuming would save no round trip, and would skip the check of the certificate.
            accepting.send_tls13_tickets = 0;
            Ok(Self {
                dialling_peers: dialling.into(),
                accepting_peers: accepting.into(),
                accepting_clients: for_clients(x25519_provider(), &resolver)?,
                accepting_others: for_clients(provider, &resolver)?,
                resolver,
                own: term,
                authority,
                texts,
            })
        };
        configure().map_err(blame(&path))
    }
}

fn for_clients(
    provider: Arc<CryptoProvider>,
    resolver: &Arc<Resolver>,
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(resolver.clone());
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    config.ignore_client_order = true;
    // A client keeps its own session, so any number resume. The keys end with the node's identity.
    config.ticketer = Arc::new(MarkedTickets(rustls::crypto::ring::Ticketer::new()?));
    config.send_tls13_tickets = 1;
    config.max_fragment_size = Some(CLIENT_RECORD_BYTES);
    Ok(config.into())
}

/// What a dialler expects on the certificate of `node`.
pub(crate) fn server_name(cluster: u64, node: NodeId) -> ServerName<'static> {
    node_name(cluster, node).try_into().expect("letters, digits and dots make a name")
}

/// Whether a certificate, whose signature is checked elsewhere, was issued to this very node.
pub(crate) fn names_node(certificate: &CertificateDer<'_>, cluster: u64, node: NodeId) -> bool {
    has_name(certificate, &server_name(cluster, node))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use edgeward_topology::{Topology, TopologyFile};
    use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, KeyPair};
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;
    use crate::NodeKey;

    async fn shake_hands(dialler: &Tls, acceptor: &Tls) -> bool {
        let name = server_name(acceptor.cluster, acceptor.me);
        let dialler = TlsConnector::from(dialler.current().dialling_peers.clone());
        let acceptor = TlsAcceptor::from(acceptor.current().accepting_peers.clone());
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::try_join!(dialler.connect(name, near), acceptor.accept(far)).is_ok()
    }

    #[tokio::test]
    async fn one_wrong_time_keeps_no_node_out_but_two_that_agree_end_a_certificate() {
        let addresses = |_| ("host:1".to_owned(), "host:2".to_owned());
        let topology = Topology::new(TopologyFile::grid([1, 1, 2], |_, _| 0, addresses)).unwrap();
        let (folder, nodes) = (tempfile::tempdir().unwrap(), [NodeId(0), NodeId(1)]);
        let secrets = Secrets::new(folder.path().join("secrets"));
        secrets.create("test").unwrap();
        let in_days = |days| OffsetDateTime::now_utc() + time::Duration::days(days);
        let dated = |node, days| {
            secrets
                .authority()
                .unwrap()
                .as_of(in_days(days).into())
                .renew(&topology, node, 365)
                .unwrap()
        };
        let [one, other] = nodes.map(|node| {
            secrets.issue(&topology, node, 365).unwrap();
            secrets.save_certificate(node, &dated(node, 30)).unwrap();
            Tls::load(&secrets, topology.cluster_id(), node, None).unwrap()
        });
        assert!(shake_hands(&one, &other).await);
        assert!(one.install(&dated(nodes[0], 60)).is_err(), "it has yet to begin");
        one.install(&dated(nodes[0], 0)).expect("it ends sooner, but has begun");

        let set =
            |tls: &Tls, days| tls.calendar().set(in_days(days).unix_timestamp() as u64 * 1000);
        set(&one, 400);
        assert!(shake_hands(&one, &other).await && shake_hands(&other, &one).await);
        set(&one, -100);
        one.install(&dated(nodes[0], -400)).unwrap();
        assert!(!shake_hands(&one, &other).await && !shake_hands(&other, &one).await);
        set(&other, -100);
        assert!(shake_hands(&one, &other).await && shake_hands(&other, &one).await);
    }

    /// Earlier builds made P-384 authorities. One that replaces such an authority has the same name.
    #[tokio::test]
    async fn a_p384_authority_renews_admits_and_can_be_replaced() {
        let addresses = |_| ("host:1".to_owned(), "host:2".to_owned());
        let topology = Topology::new(TopologyFile::grid([1, 1, 2], |_, _| 0, addresses)).unwrap();
        let (folder, cluster) = (tempfile::tempdir().unwrap(), topology.cluster_id());
        let [old, new, joined] =
            ["old", "new", "joined"].map(|it| Secrets::new(folder.path().join(it)));
        old.create("test").unwrap();
        new.create("test").unwrap();
        let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
        let mut params = CertificateParams::default();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(DnType::CommonName, "test authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        fs::write(old.ca_path(), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(old.ca_path().with_extension("key"), key.serialize_pem()).unwrap();

        let (founder, joiner) = (NodeId(0), NodeId(1));
        let shakes_hands = async |secrets: &Secrets| {
            let identity =
                |secrets, node| Tls::load(secrets, cluster, node, None).unwrap().current();
            let dialler = TlsConnector::from(identity(secrets, founder).dialling_peers.clone());
            let acceptor = TlsAcceptor::from(identity(&joined, joiner).accepting_peers.clone());
            let (near, far) = tokio::io::duplex(1 << 16);
            let dialling = dialler.connect(server_name(cluster, joiner), near);
            tokio::try_join!(dialling, acceptor.accept(far)).is_ok()
        };
        let (authority, key) = (old.authority().unwrap(), NodeKey::generate().unwrap());
        let grant = authority.grant(&topology, joiner, &key.public_pem(), 1).unwrap();
        joined.prepare_to_join().unwrap();
        joined.save_grant(&grant, &key).unwrap();
        authority.record(&grant).unwrap();
        old.issue(&topology, founder, 1).unwrap();
        assert!(shakes_hands(&old).await);

        old.issue(&topology, joiner, 2).unwrap();
        fs::copy(old.certificate_path(joiner), joined.certificate_path(joiner)).unwrap();
        assert!(shakes_hands(&old).await);

        new.issue(&topology, founder, 1).unwrap();
        assert!(!shakes_hands(&new).await);
        let both = [&old, &new].map(|it| read(&it.ca_path()).unwrap()).concat();
        fs::write(new.ca_path(), &both).unwrap();
        fs::write(joined.ca_path(), &both).unwrap();
        assert!(shakes_hands(&new).await);
    }
}
