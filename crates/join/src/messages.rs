//! What the two ends send, each message as one line of JSON inside TLS 1.3.

use anyhow::{Result, ensure};
use edgeward_topology::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub(crate) const MAX_REQUEST_BYTES: u64 = 16 << 10;
/// A reply holds the topology, which may have thousands of nodes.
pub(crate) const MAX_REPLY_BYTES: u64 = 16 << 20;

/// What a node says about itself. It has no field for a private key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The name of its site.
    pub site: String,
    /// The number that it wants, if it was told one.
    pub node: Option<NodeId>,
    /// Where clients will reach it, as `host:port`.
    pub client_address: String,
    /// Where other nodes will.
    pub peer_address: String,
    /// The key to certify, as PEM.
    pub public_key: String,
    /// The name that it was given for its host, or else the one that it would make up.
    #[serde(default)]
    pub host: Option<String>,
    /// The highest level that it speaks. It is zero from a release before level 3.
    #[serde(default)]
    pub level: u32,
}

/// All that a node needs in order to start. Nothing in it is secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// Its number.
    pub node: NodeId,
    /// Whether it is to make a founding disk. This must never be saved, or acted on twice.
    pub is_founder: bool,
    /// For a founder, the highest level that `init` and all founders so far speak. It is zero if one is from before level 3.
    #[serde(default)]
    pub level: u32,
    /// The cluster, as TOML.
    pub topology: String,
    /// The node's certificate, as PEM.
    pub certificate: String,
    /// The authorities to trust, as PEM.
    pub ca: String,
    /// The public key that verifies the cluster's first tokens, as PEM.
    pub signing_key: String,
}

/// The node's first message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) token: String,
    pub(crate) request: Request,
}

/// A grant, or the reason for refusing one.
pub(crate) type Reply = Result<Grant, String>;

/// The node's last message.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {}

pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> Result<()> {
    stream.write_all((serde_json::to_string(message)? + "\n").as_bytes()).await?;
    Ok(stream.flush().await?)
}

pub(crate) async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncBufRead + Unpin),
    max_bytes: u64,
) -> Result<T> {
    let mut line = Vec::new();
    stream.take(max_bytes).read_until(b'\n', &mut line).await?;
    ensure!(line.ends_with(b"\n"), "the message was cut short, or is too long");
    Ok(serde_json::from_slice(&line)?)
}
