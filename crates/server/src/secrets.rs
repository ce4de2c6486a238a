//! The folder that holds a cluster's keys and certificates.
//!
//! | file | who needs it |
//! |---|---|
//! | `ca.pem` | every node and client. It may hold several authorities, while one replaces another |
//! | `ca.key` | only whoever issues certificates |
//! | `n7.pem`, `n7.key` | node 7 |
//! | `signing.key` | only whoever issues tokens |
//! | `signing.pub` | every node |

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use edgeward_token::{PublicKey, Signer};
use edgeward_topology::{NodeId, Topology};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

const AUTHORITY_DAYS: u32 = 3650;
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
    #[error("{0}; `edgeward certs` makes the secrets folder's files")]
    File(io::Error),
    #[error("{} exists already, and replacing it would lock every node and client out", .0.display())]
    Exists(PathBuf),
    #[error("node {0} is not in the topology")]
    NoSuchNode(NodeId),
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
        let paths = ["ca.key", "ca.pem"].map(|name| self.folder.join(name));
        if let Some(path) = paths.iter().find(|path| path.exists()) {
            return Err(SecretsError::Exists(path.clone()));
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&self.folder)?;
        let mut params = params(Vec::new(), &format!("{cluster} authority"), AUTHORITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = KeyPair::generate()?;
        let [key_path, ca_path] = paths;
        Self::create_signer(&self.signing_key_path())?;
        write(&key_path, &key.serialize_pem(), PRIVATE)?;
        Ok(write(&ca_path, &params.self_signed(&key)?.pem(), PUBLIC)?)
    }

    /// Issues a node's certificate, or renews it. Peers know the node by its cluster and number.
    /// Clients may call it by the host of its client address, `localhost` or `edgeward`.
    pub fn issue(&self, topology: &Topology, node: NodeId, days: u32) -> Result<(), SecretsError> {
        let entry = topology.node(node).ok_or(SecretsError::NoSuchNode(node))?;
        let ca_key = KeyPair::from_pem(&read(&self.folder.join("ca.key"))?)?;
        let issuer = Issuer::from_ca_cert_pem(&read(&self.ca_path())?, ca_key)?;
        let name = node_name(topology.cluster_id(), node);
        let names = [&name, host(&entry.client_address), "localhost", "edgeward"];
        let mut params = params(names.map(String::from).into(), &name, days)?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &issuer)?;
        write(&self.key_path(node), &key.serialize_pem(), PRIVATE)?;
        Ok(write(&self.certificate_path(node), &certificate.pem(), PUBLIC)?)
    }
}

/// The name that a certificate must carry to speak as this node of this cluster.
pub(crate) fn node_name(cluster: u64, node: NodeId) -> String {
    format!("{node}.c{cluster:016x}.edgeward.internal")
}

fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn params(names: Vec<String>, subject: &str, days: u32) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, subject);
    // Backdated, for machines whose clocks are behind the issuer's.
    params.not_before = OffsetDateTime::now_utc() - Duration::DAY;
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days.min(AUTHORITY_DAYS).into());
    Ok(params)
}

pub(crate) fn read(path: &Path) -> io::Result<String> {
    fs::read_to_string(path).map_err(|error| about(path, &error))
}

/// Replaces the file in one step, so that a node that is reloading never sees half of it.
fn write(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let replace = || {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    replace().map_err(|error| about(path, &error))
}

fn about(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
