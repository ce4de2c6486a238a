//! One page of a listing of partitions.

use std::collections::BTreeSet;

use bytes::Bytes;
use edgeward_api::{self as api, Access, Error, Reason};
use edgeward_node::edition::{full_name, public_name};
use edgeward_node::{Address, Descriptor, IssuedName, Level, Listing, homes, is_registry, marker};
use edgeward_store::{Finding, Item, Read};
use futures_util::future::join_all;
use tokio::time::Instant;

use super::catalog::newest_catalog;
use super::directory_cursor::DirectoryCursor;
use super::directory_reader::{DirectoryReader, Page};
use super::page_tokens::PageTokens;
use super::recovery::{OLD_CATALOG, Recovery, address, decode};
use super::unwritten;
use crate::frontend::answers;

impl Recovery {
    /// A directory partition that does not answer is left for the next page, unless none answers.
    pub(super) async fn list(
        self,
        request: api::ListPartitionsRequest,
    ) -> Result<api::ListPartitionsResponse, Error> {
        let (halfway, mut tentative) = (Instant::now() + self.timeout / 2, Vec::new());
        let keyspaces = self.keyspaces_to_list(&request).await?;
        let api::ListPartitionsRequest { ref prefix, ref registry, with_ended, .. } = request;
        let keyspace = self.catalog.resolve(&request.keyspace);
        if keyspaces.is_empty() && !self.may_read_any_edition() {
            return Ok(api::ListPartitionsResponse::default());
        }
        let registry = registry_address(&keyspace, registry)?;
        let numbers = self.numbers_to_read(&request, &keyspace);
        let count = numbers.last().map_or(0, |it| it + 1);
        let (caller, timeout) = (&*self.caller, self.timeout);
        let tokens =
            PageTokens { caller, timeout, keyspace: &keyspace, is_registry: registry.is_some() };
        let mut cursor = tokens.open(&request.page_token, count).await?;
        let pages = self.read_page(&request, &keyspace, (registry, &numbers), &mut cursor).await?;
        let (mut entries, mut registries, mut epitaphs) = (Vec::new(), Vec::new(), Vec::new());
        let (mut highest_version, mut used) = (None, BTreeSet::new());
        let agreed_ms = self.caller.handle.has_agreed_time().then(|| self.caller.handle.unix_ms());
        for (index, start, page) in pages {
            let Ok((items, next)) = page else {
                cursor.resume(index, start);
                continue;
            };
            next.into_iter().for_each(|next| cursor.resume(index, next));
            epitaphs.extend(
                items.iter().filter(|_| with_ended).filter_map(|it| epitaph(it, &keyspace)),
            );
            for item in items.iter().filter(|item| Listing::is_entry(item)) {
                let listing = decode(item)?;
                let (its_keyspace, name) = (listing.address.keyspace(), listing.address.name());
                if request.all_keyspaces && !used.contains(&**its_keyspace) {
                    used.insert(its_keyspace.to_string());
                }
                if **its_keyspace == *keyspace {
                    // Clients see no version of a registry.
                    let version = if is_registry(name) { 0 } else { listing.first_version.0 };
                    highest_version = highest_version.max(Some(version));
                }
                let list = match name {
                    _ if !keyspaces.contains(&**its_keyspace)
                        || !self.shows(&listing, with_ended, agreed_ms) =>
                    {
                        continue;
                    }
                    name if is_registry(name) => &mut registries,
                    name if name.starts_with(prefix) => {
                        let first = listing.tentative_at.filter(|_| request.without_unwritten);
                        tentative
                            .extend(first.map(|it| (entries.len(), listing.address.clone(), it)));
                        &mut entries
                    }
                    _ => continue,
                };
                list.push(self.entry(listing, request.all_keyspaces));
            }
            // Decoding a whole page at once would hold up other clients for some milliseconds.
            tokio::task::yield_now().await;
        }
        for at in unwritten::find(&self.caller.handle, tentative, halfway).await.into_iter().rev() {
            entries.swap_remove(at);
        }
        entries.sort_unstable_by(|a, b| a.partition.cmp(&b.partition));
        let next_page_token = tokens.issue(&cursor).await?;
        let rest = api::ListPartitionsResponse {
            agreed_ms,
            highest_version,
            used_editions: self.name_used(&used),
            ..self.fences_listed(&keyspace)
        };
        Ok(api::ListPartitionsResponse { entries, next_page_token, registries, epitaphs, ..rest })
    }

    /// A recovery also sees every name that was written off, if a feed has yet to be given a record of that.
    fn shows(&self, listing: &Listing, with_ended: bool, agreed_ms: Option<u64>) -> bool {
        let edition = listing.address.keyspace();
        is_listed(listing, with_ended, agreed_ms)
            || (with_ended && listing.members.is_empty() && listing.lost_with.is_some())
                && (self.catalog.feed(edition).is_some() && self.catalog.is_published(edition))
    }

    /// A registry is read like a directory that has one partition.
    fn numbers_to_read(&self, request: &api::ListPartitionsRequest, keyspace: &str) -> Vec<u16> {
        match request.registry.is_empty() {
            false => vec![0],
            true if request.all_keyspaces => Vec::from_iter(0..homes::count(&self.catalog)),
            true => homes::numbers(keyspace, &self.catalog),
        }
    }

    fn may_read_any_edition(&self) -> bool {
        self.catalog
            .keyspaces
            .keys()
            .any(|it| self.caller.check_keyspace(Access::Read, Some(it)).is_ok())
    }

    fn name_used(&self, editions: &BTreeSet<String>) -> Vec<String> {
        let name = |it: &String| match self.caller.check_keyspace(Access::Read, Some(it)) {
            Ok(()) => Some(full_name(it)),
            Err(_) => {
                (self.catalog.is_published(it) && self.caller.player().is_none()).then(String::new)
            }
        };
        Vec::from_iter(BTreeSet::from_iter(editions.iter().filter_map(name)))
    }

    async fn read_page(
        &self,
        request: &api::ListPartitionsRequest,
        keyspace: &str,
        (registry, numbers): (Option<Address>, &[u16]),
        cursor: &mut DirectoryCursor,
    ) -> Result<Vec<(u16, Bytes, Result<Page, Error>)>, Error> {
        let is_wanted = |(index, ..): &(u16, _, _)| {
            registry.is_some()
                || numbers.contains(index) && !request.skipped.contains(&(*index).into())
        };
        let is_narrow = !(request.prefix.is_empty() || request.with_ended || request.all_keyspaces);
        let wanted = (is_narrow && registry.is_none()).then_some((keyspace, &*request.prefix));
        let is_closed = self.catalog.is_closed(keyspace);
        let scan = |scan| self.scan(scan, registry.clone(), wanted, is_closed);
        let scans = Vec::from_iter(cursor.take_scans().into_iter().filter(is_wanted));
        let first = scans.first().filter(|_| registry.is_none() && request.page_token.is_empty());
        let is_current = self.check_current(&request.keyspace, first.map(|it| it.0));
        let (pages, is_current) = tokio::join!(join_all(scans.into_iter().map(scan)), is_current);
        is_current?;
        if let [(_, _, Err(error)), ..] = &pages[..]
            && pages.iter().all(|(_, _, page)| page.is_err())
        {
            return Err(error.clone());
        }
        Ok(pages)
    }

    /// Fails if a public name has another edition than this node knows of. Every partition that lists it
    /// would then have the old one's marker, so `home` will do.
    async fn check_current(&self, given: &str, home: Option<u16>) -> Result<(), Error> {
        let may_be_old = self.catalog.level >= Level::FOURTH && public_name(given) == given;
        let Some(home) = home.filter(|_| may_be_old && !given.is_empty()) else { return Ok(()) };
        let edition = self.catalog.resolve(given);
        let get = Read::Get { key: marker::key(&edition) };
        // If it fails, so has that partition's part of the listing.
        if let Ok(Finding::Item(Some(_))) = self.read(Address::directory(home), get).await {
            let (newest, _) =
                newest_catalog(&self.caller.handle, Instant::now() + self.timeout).await?;
            if newest.resolve(given) != edition {
                return Err(Error::new(Reason::NotServing, OLD_CATALOG));
            }
        }
        Ok(())
    }

    fn fences_listed(&self, keyspace: &str) -> api::ListPartitionsResponse {
        api::ListPartitionsResponse {
            open_fences: self.fences(keyspace, false),
            fenced_zones: self.catalog.given_up().map(str::to_owned).collect(),
            settled_fences: self.fences(keyspace, true),
            backed_up: self.catalog.was_backed_up(keyspace)
                || !self.catalog.source(keyspace).is_empty(),
            refounded_ms: super::refounding::times_ms(&self.catalog).collect(),
            ..Default::default()
        }
    }

    async fn scan(
        &self,
        (index, start, limit): (u16, Bytes, u32),
        registry: Option<Address>,
        wanted: Option<(&str, &[u8])>,
        is_closed: bool,
    ) -> (u16, Bytes, Result<Page, Error>) {
        let home = registry.unwrap_or_else(|| Address::directory(index));
        let timeout_ms = self.timeout.as_millis().try_into().unwrap_or(u32::MAX);
        let reader = DirectoryReader { handle: &self.caller.handle, home, timeout_ms };
        // A drop ends at an empty listing, so that must show the creations which came before the close.
        if is_closed
            && start.is_empty()
            && let Err(error) = reader.await_proposed().await
        {
            return (index, start, Err(error));
        }
        let page = match wanted {
            Some(wanted) => reader.named(wanted, start.clone(), limit).await,
            None => reader.all(start.clone(), limit).await,
        };
        (index, start, page)
    }

    async fn keyspaces_to_list(
        &self,
        request: &api::ListPartitionsRequest,
    ) -> Result<BTreeSet<&str>, Error> {
        let all = self.catalog.keyspaces.keys().map(String::as_str);
        let check = |name| self.caller.check_keyspace(Access::Read, Some(name));
        if !request.all_keyspaces {
            check(&request.keyspace)?;
            let edition = self.resolve(&request.keyspace).await?;
            Ok(all.filter(|name| *name == edition).collect())
        } else if request.keyspace.is_empty() && request.registry.is_empty() {
            Ok(all.filter(|it| self.catalog.is_published(it) && check(it).is_ok()).collect())
        } else {
            Err(Error::new(Reason::Malformed, "ask for one keyspace or for all, not both"))
        }
    }

    fn entry(&self, listing: Listing, with_keyspace: bool) -> api::list_partitions_response::Entry {
        let mut zones: Vec<_> = listing.members.iter().map(|it| self.zone_of(it.node)).collect();
        zones.dedup();
        api::list_partitions_response::Entry {
            partition: listing.address.name().clone(),
            entry_version: listing.entry_version.0,
            home: homes::number_of(&listing.address, &self.catalog).into(),
            ends_at_ms: IssuedName::parse(listing.address.name()).map(|name| name.ends_ms()),
            zones,
            members: self.members(&listing.members),
            abandoned: listing.is_abandoned,
            lost_with: listing.lost_with,
            floor: Some(answers::ballot(listing.floor)),
            keyspace: if with_keyspace { public_name(listing.address.keyspace()) } else { "" }
                .into(),
        }
    }
}

pub(super) fn is_listed(listing: &Listing, with_ended: bool, agreed_ms: Option<u64>) -> bool {
    let ends_ms = IssuedName::parse(listing.address.name()).map(|name| name.ends_ms());
    let is_over = ends_ms.zip(agreed_ms).is_some_and(|(ends_ms, now_ms)| ends_ms <= now_ms);
    match listing.members.is_empty() {
        true => listing.lost_with.is_some() && !is_over && (with_ended || !listing.is_abandoned),
        false => with_ended || !is_over,
    }
}

fn registry_address(keyspace: &str, name: &Bytes) -> Result<Option<Address>, Error> {
    if !name.is_empty() && !is_registry(name) {
        return Err(Error::new(Reason::BadName, "this is not the name of a registry"));
    }
    (!name.is_empty()).then(|| address(keyspace, name)).transpose()
}

fn epitaph(item: &Item, keyspace: &str) -> Option<api::inspect_partitions_response::Record> {
    let (address, floor) = Listing::epitaph(item).filter(|(it, _)| **it.keyspace() == *keyspace)?;
    Some(api::inspect_partitions_response::Record {
        partition: address.name().clone(),
        floor: Some(answers::ballot(floor.ballot)),
        encoded_floor: Listing::encode_record(&floor).0,
        ended_version: Descriptor::of(&floor).version.0,
        ..Default::default()
    })
}
