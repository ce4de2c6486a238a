//! What keeps the holder of a player token from harming those who share a partition or a node.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use edgeward_api::{Error, Reason, call};
use edgeward_link::now_us;
use edgeward_node::{Client, Operation, PartitionId, Request, Response};
use edgeward_store::{Read, RequestId};
use edgeward_token::Role;
use edgeward_topology::NodeId;

use super::allowance::{Allowance, Resource};
use super::connection::{Connection, Lease};
use super::token::Token;
use crate::handle::payload;
use crate::{NodeHandle, Trace};

/// A leader that has no agreed time accepts any ID, and keeps its result until the ID's time has
/// passed. A player could fill the partition that way, so beyond this lead the ID is refused here.
const MAX_ID_LEAD_MS: u64 = 10 * 60 * 1000;
const MAX_KNOWN_PARTITIONS: usize = 16;

/// One open request of a player, which may be a batched stream.
pub(super) struct Player {
    token: Arc<Token>,
    allowance: Allowance,
    _request: Arc<Lease>,
    /// Partitions that were found to exist, newest first.
    existing: Mutex<VecDeque<PartitionId>>,
}

impl Player {
    pub(super) fn new(
        token: Arc<Token>,
        allowance: Allowance,
        connection: &Connection,
    ) -> Result<Self, Error> {
        if allowance.intake_wait_us(now_us()) > 0 {
            return Err(allowance.refusal());
        }
        allowance.charge_intake(1, 0, now_us());
        let _request = connection.lease(&token, &allowance, Resource::Request)?;
        Ok(Self { token, allowance, _request, existing: Mutex::default() })
    }

    pub(super) fn token(&self) -> &Arc<Token> {
        &self.token
    }

    pub(super) fn allowance(&self) -> &Allowance {
        &self.allowance
    }

    pub(super) fn check(&self, request: &call::Request) -> Result<Role, Error> {
        self.token.claims().scope().check_request(request)
    }

    /// Charges for a request that has passed [`Self::check`], and limits its side effects. Returns
    /// whether it must be sent with [`Self::call_if_partition_exists`].
    pub(super) fn confine(
        &self,
        request: &mut Request,
        role: Role,
        handle: &NodeHandle,
    ) -> Result<bool, Error> {
        if role != Role::Trusted {
            match &mut request.operation {
                Operation::Write { id, .. }
                    if id.issued_ms() > handle.unix_ms() + MAX_ID_LEAD_MS =>
                {
                    let message = "the request ID is from the future: check this device's clock";
                    return Err(Error::new(Reason::RequestIdFromFuture, message));
                }
                Operation::Write { id, .. } | Operation::Read(Read::Outcome(id)) => {
                    *id = private_id(*id, self.token.claims().subject());
                }
                _ => {}
            }
        }
        let taken = self.allowance.take(payload(request), now_us());
        taken.inspect_err(|_| _ = handle.metrics().rate_limited_requests.inc())?;
        if role != Role::Visitor {
            return Ok(false);
        }
        // A request from no site has no say in where the partition is led.
        request.origin = NodeId::NOBODY;
        let existing = self.existing.lock().expect("no holder panics");
        let is_write = matches!(request.operation, Operation::Write { .. });
        Ok(is_write && !existing.contains(&request.address.id()))
    }

    /// A write creates its partition, and the directory keeps every name for good. One prefix must
    /// not let a player fill it. A partition that is deleted after the check has its entry already.
    pub(super) async fn call_if_partition_exists(
        &self,
        handle: &NodeHandle,
        client: Client,
        mut write: Request,
    ) -> (Response, Trace) {
        let started = tokio::time::Instant::now();
        let located = handle
            .call_traced(client, Request { operation: Operation::Locate, ..write.clone() })
            .await;
        if located.0.result.is_err() {
            return located;
        }
        {
            let mut existing = self.existing.lock().expect("no holder panics");
            existing.retain(|id| *id != write.address.id());
            existing.truncate(MAX_KNOWN_PARTITIONS - 1);
            existing.push_front(write.address.id());
        }
        write.timeout_ms = write.timeout_ms.saturating_sub(started.elapsed().as_millis() as u32);
        handle.call_traced(client, write).await
    }
}

/// The ID under which a partition remembers a subject's request. A player can then neither read
/// another's result nor use up the ID that another is about to send. The time is kept, and the key
/// is left out, so that a retry with a renewed token finds the first result.
fn private_id(id: RequestId, subject: &str) -> RequestId {
    let hash =
        blake3::Hasher::new().update(&id.0.to_be_bytes()).update(subject.as_bytes()).finalize();
    let bits = hash.as_bytes().first_chunk().expect("32 bytes hold 16");
    RequestId::new(id.issued_ms(), u128::from_be_bytes(*bits))
}
