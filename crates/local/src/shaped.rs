//! Puts injected delays, losses and cuts on a client's connections.

use std::io;

use edgeward_client::{BoxFuture, Connector, Io};
use edgeward_link::Shaper;
use edgeward_topology::{NodeId, SiteId};
use tokio::net::TcpStream;

/// Gives a site's client the same links as the nodes have among themselves.
pub struct Shaped {
    /// What plays the rules.
    pub shaper: Shaper,
    /// Where the client is.
    pub site: SiteId,
}

impl Connector for Shaped {
    fn connect(
        &self,
        node: Option<u32>,
        address: &str,
    ) -> BoxFuture<'static, io::Result<Box<dyn Io>>> {
        let (shaper, site, address) = (self.shaper.clone(), self.site, address.to_owned());
        Box::pin(async move {
            let stream = TcpStream::connect(address).await?;
            edgeward_link::tune(&stream)?;
            // Only the first connection, which fetches the topology, is to no node in particular.
            Ok(match node {
                Some(node) => {
                    Box::new(shaper.wrap(stream, site, NodeId(node as u16))?) as Box<dyn Io>
                }
                None => Box::new(stream),
            })
        })
    }
}
