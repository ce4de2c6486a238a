//! Reads the catalog afresh before a request is refused for naming what is not in it.
//!
//! A node's catalog may lag behind a change that has been acknowledged, and "there is no such
//! keyspace" is final. So it is a read like any other, and only the root partition can answer it.

use bytes::Bytes;
use edgeward_store::{Finding, Found, Read};

use crate::context::{Context, DirectoryRequest, ReplyTo, RequestKey};
use crate::{Address, Answer, CATALOG_KEY, Catalog, Failure, Operation, Request, SYSTEM_KEYSPACE};

const READ_WITHIN_MS: u32 = 2000;

/// One read is under way at a time, however many requests wait. They are pending requests, which
/// bounds them.
#[derive(Default)]
pub(super) struct Recheck {
    /// Those that were here when that read began. It may be too old for the later ones.
    asking: Vec<RequestKey>,
    waiting: Vec<RequestKey>,
}

/// The site that the operation names, if any.
#[inline]
pub(super) fn site(operation: &Operation) -> Option<&str> {
    match operation {
        Operation::Create { site } | Operation::Move { site } => Some(site),
        Operation::Pin { site } => site.as_deref(),
        _ => None,
    }
}

/// What the request names that the catalog does not have.
pub(super) fn unknown_name(request: &Request, catalog: &Catalog) -> Option<Failure> {
    let keyspace = &**request.address.keyspace();
    if !catalog.keyspaces.contains_key(keyspace) && keyspace != SYSTEM_KEYSPACE {
        return Some(Failure::NoSuchKeyspace(keyspace.to_owned()));
    }
    let unknown = site(&request.operation).filter(|it| catalog.topology.site_named(it).is_none());
    unknown.map(|site| Failure::NoSuchSite(site.to_owned()))
}

impl Recheck {
    pub(super) fn hold(&mut self, key: RequestKey, cx: &mut Context) {
        self.waiting.push(key);
        self.ask(cx);
    }

    pub(super) fn handle_answer(&mut self, answer: Option<Answer>, cx: &mut Context) {
        let was_read = match answer {
            // Nobody has changed the catalog with which the cluster was founded.
            Some(Answer::Found(Found { finding: Finding::Item(None), .. })) => true,
            Some(Answer::Found(Found { finding: Finding::Item(Some(item)), .. })) => {
                Catalog::decode(&item.value).map(|catalog| cx.adopt_catalog(catalog)).is_some()
            }
            _ => false,
        };
        for key in std::mem::take(&mut self.asking) {
            let Some(pending) = cx.requests.get(key) else { continue };
            match unknown_name(&pending.request, &cx.catalog) {
                None => cx.requests.unrouted.push_back(key),
                Some(failure) if was_read => cx.fail(key, failure),
                Some(failure) => {
                    let why = format!("{failure} in this node's catalog, which may be old");
                    cx.fail(key, Failure::Unavailable(why));
                }
            }
        }
        self.ask(cx);
    }

    fn ask(&mut self, cx: &mut Context) {
        if !self.asking.is_empty() || self.waiting.is_empty() {
            return;
        }
        self.asking = std::mem::take(&mut self.waiting);
        let (address, origin) = (Address::root(), cx.me.node);
        let reply_to = ReplyTo::Router(DirectoryRequest::Recheck, address.id());
        let operation = Operation::Read(Read::Get { key: Bytes::from_static(CATALOG_KEY) });
        let request = Request { address, origin, timeout_ms: READ_WITHIN_MS, operation };
        let key = cx.requests.insert(reply_to, request, cx.now());
        cx.requests.unrouted.push_back(key);
    }
}
