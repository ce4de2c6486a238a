//! The folder that holds a cluster's keys and certificates.
//!
//! | file | who needs it |
//! |---|---|
//! | `ca.pem` | every node and client. It may hold several authorities, while one replaces another |
//! | `ca.key` | only whoever issues certificates |
//! | `n7.pem`, `n7.key` | node 7. `n7.pem` also holds its sealed successors, and a secret. The issuer keeps a copy, to renew it |
//! | `node-id`, `topology.toml` | a node that has joined. `node-id` is written last, so it means that the rest is there |
//! | `founding` | a founder. It is a random number, which its disks have too |
//! | `signing.key` | only whoever issues tokens |
//! | `signing.pub` | every node |

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::SystemTime;

use edgeward_join::Grant;
use edgeward_storage::folder::{Owner, Tie};
use edgeward_token::{PublicKey, Signer};
use edgeward_topology::{Node, NodeId, Topology};
use rand::seq::SliceRandom;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SubjectPublicKeyInfo,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};
use x509_parser::extensions::GeneralName;

use crate::successors::{Key, Sealed, Successors, opening_key};

const AUTHORITY_DAYS: u32 = 3650;
/// One for each half of a lifetime. With the usual year, they last about as long as the authority.
const MAX_SUCCESSORS: i32 = 18;
const MAX_OPENERS: usize = 8;
const NODE_DOMAIN: &str = ".edgeward.internal";
const FOUNDING: &str = "founding";
const NODE_ID: &str = "node-id";
const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

/// A secrets folder, which need not exist yet.
#[derive(Clone, Debug)]
pub struct Secrets {
    folder: PathBuf,
}

/// Why secrets cannot be made or used. No message quotes a secret.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SecretsError {
    #[error("{0}; `edgeward init`, `node --join` and `certs` make the secrets folder's files")]
    File(io::Error),
    #[error("{} exists already, and replacing it would lock every node and client out", .0.display())]
    Exists(PathBuf),
    #[error("node {0} is not in the topology")]
    NoSuchNode(NodeId),
    #[error(
        "the host of {0} is a wildcard or ends in {NODE_DOMAIN}, so it could pass as another node"
    )]
    ReservedHost(NodeId),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    #[error("{} cannot be used: {why}", path.display())]
    Unusable { path: PathBuf, why: String },
}

/// Not derived, which would make it the source too, and have its message printed twice.
impl From<io::Error> for SecretsError {
    fn from(error: io::Error) -> Self {
        Self::File(error)
    }
}

impl Secrets {
    /// Touches nothing.
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    /// The certificate that clients and nodes trust.
    pub fn ca_path(&self) -> PathBuf {
        self.folder.join("ca.pem")
    }

    /// A node's certificate.
    pub fn certificate_path(&self, node: NodeId) -> PathBuf {
        self.folder.join(format!("{node}.pem"))
    }

    /// A node's private key.
    pub fn key_path(&self, node: NodeId) -> PathBuf {
        self.folder.join(format!("{node}.key"))
    }

    /// The private key that signs a cluster's first tokens. No node needs it.
    pub fn signing_key_path(&self) -> PathBuf {
        self.folder.join("signing.key")
    }

    /// The public key that a node trusts until it is retired, besides those in the catalog.
    pub fn founding_key(&self) -> Result<PublicKey, SecretsError> {
        let path = self.folder.join("signing.pub");
        PublicKey::from_pem(&read(&path)?)
            .map_err(|why| SecretsError::Unusable { path, why: why.message })
    }

    /// Reads a private signing key.
    pub fn read_signer(path: &Path) -> Result<Signer, SecretsError> {
        let unusable = |why| SecretsError::Unusable { path: path.to_owned(), why };
        Signer::from_pem(&read(path)?).map_err(|error| unusable(error.message))
    }

    /// Makes a signing key at `path`, and its public half beside it with the extension `pub`.
    pub fn create_signer(path: &Path) -> Result<Signer, SecretsError> {
        let paths = [path.to_owned(), path.with_extension("pub")];
        if paths[0] == paths[1] {
            let why = "that name is for the public half".into();
            return Err(SecretsError::Unusable { path: path.to_owned(), why });
        }
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(SecretsError::Exists(path.clone()));
        }
        let signer = Signer::generate();
        write(&paths[0], &signer.to_pem(), PRIVATE)?;
        write(&paths[1], &signer.public_key().to_pem(), PUBLIC)?;
        Ok(signer)
    }

    /// Makes the folder, a certificate authority and a signing key.
    pub fn create(&self, cluster: &str) -> Result<(), SecretsError> {
        let paths = [self.ca_key_path(), self.ca_path()];
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(SecretsError::Exists(path.clone()));
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let term = (OffsetDateTime::now_utc(), AUTHORITY_DAYS);
        let mut params = params(Vec::new(), &format!("{cluster} authority"), term)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        // A node that starts checks its signature once for each connection, before it can vote. With P-384,
        // that took longer than the rest of the handshake.
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let [key_path, ca_path] = paths;
        Self::create_signer(&self.signing_key_path())?;
        write(&key_path, &key.serialize_pem(), PRIVATE)?;
        Ok(write(&ca_path, &params.self_signed(&key)?.pem(), PUBLIC)?)
    }

    /// Reads the certificate authority, with its key.
    pub fn authority(&self) -> Result<Authority, SecretsError> {
        let (ca, key) = (read(&self.ca_path())?, KeyPair::from_pem(&read(&self.ca_key_path())?)?);
        let (issuer, founding_key) = (Issuer::from_ca_cert_pem(&ca, key)?, self.founding_key()?);
        Ok(Authority { secrets: self.clone(), issuer, ca, founding_key, time: None })
    }

    /// Issues a node's certificate, or renews it. A node that has joined keeps its key, which is
    /// not here. Any other is given a new one.
    pub fn issue(&self, topology: &Topology, node: NodeId, days: u32) -> Result<(), SecretsError> {
        let (authority, path) = (self.authority()?, self.certificate_path(node));
        if path.exists() && !self.key_path(node).exists() {
            return self.save_certificate(node, &authority.renew(topology, node, days)?);
        }
        let key = NodeKey::generate()?;
        let grant = authority.grant(topology, node, &key.public_pem(), days)?;
        write(&self.key_path(node), &key.0.serialize_pem(), PRIVATE)?;
        authority.record(&grant)
    }

    /// Renews the certificate that is here, for the same names and key. It needs no topology.
    pub fn extend(&self, node: NodeId, days: u32) -> Result<(), SecretsError> {
        let (path, authority) = (self.certificate_path(node), self.authority()?);
        let (names, key) = certified(&path)?;
        let openers = Successors::of(&read(&path)?).map(|it| it.openers).unwrap_or_default();
        self.save_certificate(node, &authority.sign_all(node, (&names, &key), openers, days)?)
    }

    /// The nodes whose certificates are here, in order.
    pub fn certified_nodes(&self) -> Result<Vec<NodeId>, SecretsError> {
        let number = |name: &str| name.strip_prefix('n')?.strip_suffix(".pem")?.parse().ok();
        let mut nodes = Vec::new();
        for entry in fs::read_dir(&self.folder).map_err(|error| about(&self.folder, &error))? {
            nodes.extend(entry?.file_name().to_str().and_then(number).map(NodeId));
        }
        nodes.sort();
        Ok(nodes)
    }

    /// Replaces a node's certificate in one step.
    pub fn save_certificate(&self, node: NodeId, pem: &str) -> Result<(), SecretsError> {
        Ok(write(&self.certificate_path(node), pem, PRIVATE)?)
    }

    /// The number that this folder's node was given, or `None` if it has not joined.
    pub fn joined_as(&self) -> Result<Option<NodeId>, SecretsError> {
        Ok(self.number(NODE_ID)?.map(NodeId))
    }

    /// Must come before disks are founded under these secrets. No earlier disk then opens under them.
    pub fn draw_founding(&self) -> Result<(), SecretsError> {
        let number = rand::random_range(1..=u64::MAX);
        Ok(write(&self.folder.join(FOUNDING), &format!("{number}\n"), PUBLIC)?)
    }

    /// Whose disks a node with these secrets makes and opens.
    pub fn disk_owner(&self, topology: &Topology) -> Result<Owner, SecretsError> {
        Ok(Owner { cluster: topology.cluster_id(), tie: Some(self.tie()?) })
    }

    /// What tells this cluster from others of the same topology.
    pub fn tie(&self) -> Result<Tie, SecretsError> {
        let mut keys = vec![digest(self.founding_key()?.fingerprint().as_bytes())];
        // A node without TLS needs no authority.
        let authorities = read_if_there(&self.ca_path())?.unwrap_or_default();
        keys.extend(Self::authority_digests(authorities.as_bytes()));
        Ok(Tie { founding: self.number(FOUNDING)?, keys })
    }

    /// What a [`Tie`] has of the authorities in the text of a `ca.pem`.
    pub fn authority_digests(pem: &[u8]) -> Vec<u64> {
        let of = |der: CertificateDer| {
            let (_, authority) = x509_parser::parse_x509_certificate(&der).ok()?;
            Some(digest(authority.public_key().raw))
        };
        CertificateDer::pem_slice_iter(pem).flatten().filter_map(of).collect()
    }

    /// The topology as it was when this folder's node joined.
    pub fn topology_path(&self) -> PathBuf {
        self.folder.join("topology.toml")
    }

    /// Makes the folder of a node that is about to join, and checks that it can be written, so
    /// that the join token is not spent in vain.
    pub fn prepare_to_join(&self) -> Result<(), SecretsError> {
        let mut private = [self.ca_key_path(), self.signing_key_path()].into_iter();
        if let Some(path) = private.find(|path| path.exists()) {
            let why = "no node may hold it, so give the node a secrets folder of its own".into();
            return Err(SecretsError::Unusable { path, why });
        }
        let create = DirBuilder::new().recursive(true).mode(0o700).create(&self.folder);
        create.map_err(|error| about(&self.folder, &error))?;
        Ok(write(&self.topology_path(), "", PUBLIC)?)
    }

    /// Saves a joining node's identity. Whether it is a founder is left out on purpose.
    pub fn save_grant(&self, grant: &Grant, key: &NodeKey) -> Result<(), SecretsError> {
        write(&self.key_path(grant.node), &key.0.serialize_pem(), PRIVATE)?;
        self.save_certificate(grant.node, &grant.certificate)?;
        write(&self.ca_path(), &grant.ca, PUBLIC)?;
        write(&self.folder.join("signing.pub"), &grant.signing_key, PUBLIC)?;
        write(&self.topology_path(), &grant.topology, PUBLIC)?;
        Ok(write(&self.folder.join(NODE_ID), &format!("{}\n", grant.node.0), PUBLIC)?)
    }

    fn number<T: FromStr>(&self, name: &str) -> Result<Option<T>, SecretsError> {
        let path = self.folder.join(name);
        let number = read_if_there(&path)?.map(|text| text.trim().parse()).transpose();
        number.map_err(|_| SecretsError::Unusable { path, why: "it holds no number".into() })
    }

    fn ca_key_path(&self) -> PathBuf {
        self.folder.join("ca.key")
    }
}

fn digest(key: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(key).as_bytes().first_chunk().expect("it is longer"))
}

/// A node's private key, before it is saved. Only its public half can be read from outside.
pub struct NodeKey(KeyPair);

impl NodeKey {
    /// Makes a new one. It signs in every handshake, so it is no stronger than the cipher that follows.
    pub fn generate() -> Result<Self, SecretsError> {
        Ok(Self(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?))
    }

    /// What the authority is asked to certify.
    pub fn public_pem(&self) -> String {
        self.0.public_key_pem()
    }
}

/// The certificate authority, which is on the operator's machine and never on a node.
pub struct Authority {
    secrets: Secrets,
    issuer: Issuer<'static, KeyPair>,
    ca: String,
    founding_key: PublicKey,
    time: Option<SystemTime>,
}

impl Authority {
    /// Dates all that it signs from `time`, and not from the moment of signing.
    pub fn as_of(self, time: SystemTime) -> Self {
        Self { time: Some(time), ..self }
    }

    /// Certifies a joining node's key, and adds what else it needs. The grant founds no disk.
    pub fn grant(
        &self,
        topology: &Topology,
        node: NodeId,
        public_key: &str,
        days: u32,
    ) -> Result<Grant, SecretsError> {
        let key = SubjectPublicKeyInfo::from_pem(public_key)?;
        Ok(Grant {
            node,
            is_founder: false,
            level: 0,
            topology: topology.file().to_toml(),
            certificate: self.certify(topology, node, &key, days)?,
            ca: self.ca.clone(),
            signing_key: self.founding_key.to_pem(),
        })
    }

    /// Keeps the certificate of a node that is admitted, so that it can be renewed.
    pub fn record(&self, grant: &Grant) -> Result<(), SecretsError> {
        self.secrets.save_certificate(grant.node, &grant.certificate)
    }

    /// A new certificate for the key on record, so nothing that a node says decides what is signed.
    pub fn renew(
        &self,
        topology: &Topology,
        node: NodeId,
        days: u32,
    ) -> Result<String, SecretsError> {
        let (_, key) = certified(&self.secrets.certificate_path(node))?;
        self.certify(topology, node, &key, days)
    }

    /// Peers know the node by its cluster and number. Clients may
    /// call it by the host of its client address, `localhost` or `edgeward`.
    fn certify(
        &self,
        topology: &Topology,
        node: NodeId,
        key: &SubjectPublicKeyInfo,
        days: u32,
    ) -> Result<String, SecretsError> {
        let entry = topology.node(node).ok_or(SecretsError::NoSuchNode(node))?;
        let name = node_name(topology.cluster_id(), node);
        let host = host(&entry.client_address);
        if host.to_ascii_lowercase().trim_end_matches('.').ends_with(NODE_DOMAIN)
            || host.contains('*')
        {
            return Err(SecretsError::ReservedHost(node));
        }
        let names = [&name, host, "localhost", "edgeward"].map(String::from);
        self.sign_all(node, (&names, key), openers(topology, entry), days)
    }

    /// A certificate, and its successors.
    fn sign_all(
        &self,
        node: NodeId,
        (names, key): (&[String], &SubjectPublicKeyInfo),
        openers: Vec<NodeId>,
        days: u32,
    ) -> Result<String, SecretsError> {
        let now = OffsetDateTime::from(self.time.unwrap_or_else(SystemTime::now));
        let (life, public_key) = (Duration::days(days.into()), key.subject_public_key_info());
        let first = now + life - renewal_margin(node, life.unsigned_abs());
        let secrets = Vec::from_iter(openers.iter().map(|it| self.secret_of(*it)));
        let seal = |begins: OffsetDateTime| {
            let (due, ends) = (begins.unix_timestamp(), (begins + life).unix_timestamp());
            let keys = secrets.iter().map(|secret| opening_key(secret, &public_key, due));
            Ok(Sealed::new(&self.sign(names, key, (begins, days))?, (due, ends), keys))
        };
        let times = (0..MAX_SUCCESSORS).map(|halves| first + life / 2_i32 * halves);
        let sealed = times.filter(|_| !openers.is_empty()).map(seal);
        let sealed = sealed.collect::<Result<_, SecretsError>>()?;
        let successors = Successors { secret: self.secret_of(node), openers, sealed };
        Ok(successors.after(&self.sign(names, key, (now, days))?))
    }

    /// It is derived, so that successors can be sealed for an opener that has yet to join.
    fn secret_of(&self, node: NodeId) -> Key {
        let material = [&node.0.to_be_bytes(), self.issuer.key().serialized_der()].concat();
        blake3::derive_key("edgeward: a node's secret as an opener", &material)
    }

    /// The first name is the subject.
    fn sign(
        &self,
        names: &[String],
        key: &SubjectPublicKeyInfo,
        term: (OffsetDateTime, u32),
    ) -> Result<String, SecretsError> {
        let mut params = params(names.into(), &names[0], term)?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }
}

/// How long before its end a node's certificate is due. Steps of the golden ratio spread any run of
/// numbers evenly, so the nodes of a zone, though founded together, never again end together.
pub fn renewal_margin(node: NodeId, life: std::time::Duration) -> std::time::Duration {
    let place = (f64::from(node.0) * (5_f64.sqrt() - 1.0) / 2.0).fract();
    life.mul_f64((1.0 + place) / 3.0)
}

/// Other nodes, each at an address of its own, so that no one machine can open its nodes' successors.
/// If all share one address, they share a machine anyway. They are of other zones if there are any,
/// since a zone's hosts are often discarded together, and may have a root of their own.
fn openers(topology: &Topology, node: &Node) -> Vec<NodeId> {
    let others = || topology.nodes().filter(|it| it.id != node.id && !topology.is_removed(it.id));
    let is_apart = |it: &&Node| {
        host(&it.client_address) != host(&node.client_address)
            && (it.host_name.is_none() || it.host_name != node.host_name)
    };
    let has_far = others().filter(is_apart).any(|it| it.zone != node.zone);
    let apart = others().filter(is_apart).filter(|it| !has_far || it.zone != node.zone);
    let apart = apart.map(|it| (host(&it.client_address), it.id));
    let mut all = Vec::from_iter(BTreeMap::from_iter(apart).into_values());
    if all.is_empty() {
        all.extend(others().map(|it| it.id));
    }
    all.shuffle(&mut rand::rng());
    all.truncate(MAX_OPENERS);
    all
}

/// The names in a certificate, of which there is at least one, and its key.
fn certified(path: &Path) -> Result<(Vec<String>, SubjectPublicKeyInfo), SecretsError> {
    let why = "it holds no certificate of a node";
    let unusable = || SecretsError::Unusable { path: path.to_owned(), why: why.into() };
    let pem = x509_parser::pem::parse_x509_pem(read(path)?.as_bytes()).ok().map(|(_, pem)| pem);
    let certificate = pem.as_ref().and_then(|pem| pem.parse_x509().ok()).ok_or_else(unusable)?;
    let listed = certificate.subject_alternative_name().ok().flatten().ok_or_else(unusable)?;
    let names = Vec::from_iter(listed.value.general_names.iter().filter_map(|name| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
        GeneralName::IPAddress(bytes) => {
            Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string())
        }
        _ => None,
    }));
    names.first().ok_or_else(unusable)?;
    Ok((names, SubjectPublicKeyInfo::from_der(certificate.public_key().raw)?))
}

/// The name that a certificate must carry to speak as this node of this cluster.
pub(crate) fn node_name(cluster: u64, node: NodeId) -> String {
    format!("{node}.c{cluster:016x}{NODE_DOMAIN}")
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn params(
    names: Vec<String>,
    subject: &str,
    (begins, days): (OffsetDateTime, u32),
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    // Backdated, for machines whose clocks are behind the issuer's.
    params.not_before = begins - Duration::DAY;
    params.not_after = begins + Duration::days(days.min(AUTHORITY_DAYS).into());
    Ok(params)
}

pub(crate) fn read(path: &Path) -> io::Result<String> {
    edgeward_api::text::read(path).map_err(|error| about(path, &error))
}

fn read_if_there(path: &Path) -> io::Result<Option<String>> {
    match read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.map(Some),
    }
}

/// Replaces the file in one step, so that a node that is reloading never sees half of it.
fn write(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let replace = || {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
    };
    replace().map_err(|error| about(path, &error))
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

#[cfg(test)]
mod tests {
    use edgeward_topology::TopologyFile;

    use super::*;

    #[test]
    fn nodes_that_were_founded_together_are_due_months_early_and_a_few_a_day() {
        let day = |node| {
            renewal_margin(NodeId(node), Duration::days(365).unsigned_abs()).as_secs() / 86400
        };
        let mut days = Vec::from_iter((0..960).map(day));
        assert!(days.windows(2).all(|pair| pair[0].abs_diff(pair[1]) > 40));
        days.sort_unstable();
        assert_eq!((days[0], days[959]), (121, 243));
        assert!(days.chunk_by(|a, b| a == b).all(|same| same.len() <= 10));
    }

    #[test]
    fn a_successor_opens_only_for_its_own_key_and_time_and_by_another_machine() {
        let addresses =
            |node: NodeId| [1, 2].map(|it| format!("machine{}:{it}{}", node.0 / 2, node.0)).into();
        let topology = Topology::new(TopologyFile::grid([1, 3, 2], |_, _| 0, addresses)).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let secrets = Secrets::new(folder.path());
        secrets.create("test").unwrap();
        let issue = |node| {
            secrets.issue(&topology, node, 365).unwrap();
            let path = secrets.certificate_path(node);
            let key = certified(&path).unwrap().1.subject_public_key_info();
            (Successors::of(&read(&path).unwrap()).unwrap(), key)
        };
        let ((own, key), (_, next_hosts_key)) = (issue(NodeId(0)), issue(NodeId(0)));
        assert!(own.openers.len() == 2 && !own.openers.contains(&NodeId(1)));
        let (secret, [first, second, ..]) = (issue(own.openers[1]).0.secret, &own.sealed[..])
        else {
            panic!("too few")
        };
        assert!(first.open(&opening_key(&secret, &key, first.due)).is_some());
        assert!(second.open(&opening_key(&secret, &key, first.due)).is_none());
        assert!(first.open(&opening_key(&secret, &next_hosts_key, first.due)).is_none());
        assert!(first.open(&opening_key(&own.secret, &key, first.due)).is_none());
    }

    #[test]
    fn no_zone_can_open_its_own_successors() {
        let addresses = |node: NodeId| [1, 2].map(|port| format!("machine-{node}:{port}")).into();
        let topology = Topology::new(TopologyFile::grid([2, 3, 1], |_, _| 40, addresses)).unwrap();
        let mut chosen = openers(&topology, topology.node(NodeId(0)).unwrap());
        chosen.sort();
        assert_eq!(chosen, [3, 4, 5].map(NodeId));
    }

    /// A joining node chooses its own host, and that goes into its certificate.
    #[test]
    fn no_host_gets_a_certificate_that_would_pass_as_another_node() {
        let topology = |host: &str| {
            let addresses = |_| (format!("{host}:1"), format!("{host}:2"));
            Topology::new(TopologyFile::grid([1, 1, 2], |_, _| 0, addresses)).unwrap()
        };
        let folder = tempfile::tempdir().unwrap();
        let secrets = Secrets::new(folder.path());
        secrets.create("test").unwrap();
        let victim = node_name(topology("honest").cluster_id(), NodeId(0));
        for host in [victim.to_uppercase(), victim.replace("n0", "*"), victim] {
            let issued = secrets.issue(&topology(&host), NodeId(1), 1);
            assert!(matches!(issued, Err(SecretsError::ReservedHost(_))), "{host}");
        }
        secrets.issue(&topology("honest"), NodeId(1), 1).unwrap();
    }

    /// A node that starts checks its signature for every peer before it can vote.
    #[test]
    fn a_new_authority_has_a_p256_key() {
        let folder = tempfile::tempdir().unwrap();
        let secrets = Secrets::new(folder.path());
        secrets.create("test").unwrap();
        let key = std::fs::read_to_string(secrets.ca_path().with_extension("key")).unwrap();
        assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
    }
}
