//! Which requests a list of rules allows.

use edgeward_api::action::Kind;
use edgeward_api::call::Request;
use edgeward_api::{Access, Action, Error, Reason, Rule};

/// Stands for every keyspace in a rule, those that are created later included.
pub const ALL_KEYSPACES: &str = "*";

/// The keys in which SDKs keep transfers. Servers act on these records, so a forged one would move
/// an item with a server's authority.
const TRANSFER_PREFIX: &[u8] = b"~transfer/";
/// Workers likewise act on timers.
const TIMER_PREFIX: &[u8] = b"~wake/";
/// These bound the work of checking one key.
const MAX_RULES: usize = 32;
const MAX_NAMES: usize = 256;

/// Rules that are well formed. They are what a token allows, or the most that a key may grant.
#[derive(Debug)]
pub struct Scope {
    rules: Vec<Rule>,
}

/// How a player token stands to one partition. Keys are not all that a request touches: it also
/// uses the partition's request IDs, its budget for results, and a vote on where it is led.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has write access, so it could delete the partition, and no further limit would matter.
    Trusted,
    /// It has edit access by the partition's exact name. Its requests may create and attract it.
    Owner,
    /// It only reads, or reaches the partition by a prefix. It neither creates nor attracts it.
    Visitor,
}

/// A rule for every partition and key of some keyspaces.
pub fn whole_keyspaces(access: Access, keyspaces: &[&str]) -> Rule {
    Rule {
        access: access.into(),
        keyspaces: keyspaces.iter().map(|name| (*name).to_owned()).collect(),
        partitions: Vec::new(),
        partition_prefixes: vec![String::new()],
        key_prefixes: vec![String::new()],
    }
}

impl Scope {
    /// Refuses a rule whose access reaches further than its lists suggest.
    pub fn new(rules: Vec<Rule>) -> Result<Self, Error> {
        let malformed = |message: &str| Err(Error::new(Reason::Malformed, message));
        let lists = rules.iter().flat_map(|rule| {
            [&rule.keyspaces, &rule.partitions, &rule.partition_prefixes, &rule.key_prefixes]
        });
        if rules.len() > MAX_RULES || lists.map(Vec::len).sum::<usize>() > MAX_NAMES {
            return malformed(&format!("there may be {MAX_RULES} rules, with {MAX_NAMES} names"));
        }
        for rule in &rules {
            match Access::try_from(rule.access) {
                Err(_) => return malformed("access is read, edit, write or admin"),
                Ok(Access::Write | Access::Admin) if !covers(&rule.key_prefixes, b"") => {
                    return malformed(
                        "write access can delete a partition, so its rule must cover all keys \
                         with the prefix \"\": use edit access for some keys",
                    );
                }
                Ok(Access::Admin) if !covers(&rule.partition_prefixes, b"") => {
                    return malformed(
                        "an admin rule must cover all partitions with the prefix \"\"",
                    );
                }
                Ok(_) => {}
            }
        }
        Ok(Self { rules })
    }

    /// Whether there is no rule, or one has edit access or covers less than whole keyspaces.
    pub fn is_narrow(&self) -> bool {
        self.rules.is_empty()
            || self.rules.iter().any(|rule| {
                rule.access() == Access::Edit
                    || !covers(&rule.partition_prefixes, b"")
                    || !covers(&rule.key_prefixes, b"")
            })
    }

    /// The index of the first rule that lies within none of the `ceiling`'s.
    pub fn first_beyond(&self, ceiling: &Self) -> Option<usize> {
        self.rules.iter().position(|rule| !ceiling.rules.iter().any(|it| is_within(rule, it)))
    }

    /// Checks that some rule has `access` in one keyspace, or in all. For a scope that is not
    /// narrow, that is the whole check.
    pub fn check_keyspace(&self, access: Access, keyspace: Option<&str>) -> Result<(), Error> {
        let wanted = keyspace.unwrap_or(ALL_KEYSPACES);
        if self.rules.iter().any(|rule| rule.access() >= access && has_keyspace(rule, wanted)) {
            return Ok(());
        }
        let place = keyspace.map_or("all keyspaces".into(), |name| format!("keyspace {name:.64}"));
        Err(needs(access, &place))
    }

    /// Checks a player token's request: its partition, and every key that it names.
    pub fn check_request(&self, request: &Request) -> Result<Role, Error> {
        if let Request::Feed(_) = request {
            return Err(Error::new(Reason::Forbidden, "a feed tells of a whole keyspace"));
        }
        if let Request::Trade(_) = request {
            return Err(Error::new(Reason::Forbidden, "a trade is checked part by part"));
        }
        let ((keyspace, partition), access) = (request.address(), request.access());
        let rules = self.rules.iter().filter(|rule| has_keyspace(rule, keyspace));
        let is_covered = |rule: &&Rule| match request {
            // The name will be longer than its prefix, so no exact name can cover it.
            Request::IssuePartition(_) => covers(&rule.partition_prefixes, partition),
            _ => has_partition(rule, partition),
        };
        let rules: Vec<_> = rules.filter(is_covered).collect();
        let is_named = |rule: &Rule| rule.partitions.iter().any(|it| it.as_bytes() == partition);
        let any_with = |access, test: &dyn Fn(&Rule) -> bool| {
            rules.iter().any(|rule| rule.access() >= access && test(rule))
        };
        let require = |access, what: &str, test: &dyn Fn(&Rule) -> bool| {
            let place = || format!("{what} {keyspace:.64}/{}", excerpt(partition));
            any_with(access, test).then_some(()).ok_or_else(|| needs(access, &place()))
        };
        let key = |access, key: &[u8]| match any_with(access, &|it| covers(&it.key_prefixes, key)) {
            true => Ok(()),
            false => Err(needs(access, &format!("keys that begin with \"{}\"", excerpt(key)))),
        };
        require(access, "partition", &|_| true)?;
        if any_with(Access::Write, &|_| true) {
            return Ok(Role::Trusted);
        }
        check_no_timer(request)?;
        match request {
            Request::Get(get) => key(Access::Read, &get.key)?,
            // A range is refused rather than trimmed, since a trimmed answer would look complete.
            Request::Scan(scan) => key(Access::Read, &scan.prefix)?,
            Request::Count(count) => key(Access::Read, &count.prefix)?,
            Request::Watch(watch) => key(Access::Read, &watch.prefix)?,
            Request::Put(put) => key(Access::Edit, &put.key)?,
            Request::Delete(delete) => key(Access::Edit, &delete.key)?,
            Request::Transact(transact) => {
                // A condition's outcome tells what the key holds.
                transact.conditions.iter().try_for_each(|it| key(Access::Read, &it.key))?;
                for kind in transact.actions.iter().filter_map(|action| action.kind.as_ref()) {
                    match kind {
                        Kind::Put(put) => key(Access::Edit, &put.key)?,
                        Kind::Delete(delete) => key(Access::Edit, &delete.key)?,
                        Kind::Add(add) => key(Access::Edit, &add.key)?,
                        Kind::Max(max) => key(Access::Edit, &max.key)?,
                        Kind::DeleteRange(range) => key(Access::Edit, &range.prefix)?,
                        Kind::Enqueue(_) => unreachable!("it changes a timer"),
                        // What it returns is remembered, from a budget that all writers share.
                        Kind::Get(_) => {
                            let message = "a `get` in a transaction needs write access: read the key \
                                           first, and make the write conditional on its version";
                            return Err(Error::new(Reason::Forbidden, message));
                        }
                    }
                }
            }
            Request::Outcome(_) => require(Access::Edit, "partition", &|_| true)?,
            // A partition's moves are the travels of its player.
            Request::Locate(_) => require(Access::Read, "the exact name", &is_named)?,
            Request::CreatePartition(_)
            | Request::IssuePartition(_)
            | Request::DeletePartition(_)
            | Request::ExpirePartition(_)
            | Request::Move(_)
            | Request::Pin(_)
            | Request::Feed(_)
            | Request::Trade(_) => {
                unreachable!("these were dealt with above")
            }
        }
        Ok(if any_with(Access::Edit, &is_named) { Role::Owner } else { Role::Visitor })
    }
}

fn covers(prefixes: &[String], name: &[u8]) -> bool {
    prefixes.iter().any(|prefix| name.starts_with(prefix.as_bytes()))
}

fn has_keyspace(rule: &Rule, keyspace: &str) -> bool {
    rule.keyspaces.iter().any(|name| name == ALL_KEYSPACES || name == keyspace)
}

fn has_partition(rule: &Rule, partition: &[u8]) -> bool {
    rule.partitions.iter().any(|name| name.as_bytes() == partition)
        || covers(&rule.partition_prefixes, partition)
}

/// Whatever its rules say, no player changes a transfer's records.
pub fn check_no_transfer_record(request: &Request) -> Result<(), Error> {
    let message = "a player's token cannot change keys under ~transfer/, or delete a range that \
                   reaches them: end the range before ~transfer/";
    match changes_key_under(TRANSFER_PREFIX, request) {
        true => Err(Error::new(Reason::Forbidden, message)),
        false => Ok(()),
    }
}

fn check_no_timer(request: &Request) -> Result<(), Error> {
    match changes_key_under(TIMER_PREFIX, request) {
        true => Err(needs(Access::Write, "timers, which are the keys under ~wake/")),
        false => Ok(()),
    }
}

fn changes_key_under(prefix: &[u8], request: &Request) -> bool {
    let is_record = |key: &[u8]| key.starts_with(prefix);
    let changes_one = |kind: &Kind| match kind {
        Kind::Put(put) => is_record(&put.key),
        Kind::Delete(delete) => is_record(&delete.key),
        Kind::Add(add) => is_record(&add.key),
        Kind::Max(max) => is_record(&max.key),
        Kind::DeleteRange(range) => {
            // If any key of the range is a record, the lowest that can be one is.
            let lowest = prefix.max(&range.prefix).max(&range.start);
            is_record(lowest)
                && lowest.starts_with(&range.prefix)
                && range.end.as_deref().is_none_or(|end| lowest < end)
        }
        Kind::Enqueue(_) => prefix == TIMER_PREFIX,
        Kind::Get(_) => false,
    };
    let any =
        |actions: &[Action]| actions.iter().filter_map(|it| it.kind.as_ref()).any(changes_one);
    match request {
        Request::Put(put) => is_record(&put.key),
        Request::Delete(delete) => is_record(&delete.key),
        Request::Transact(transact) => any(&transact.actions),
        Request::IssuePartition(issue) => any(&issue.actions),
        Request::Get(_)
        | Request::Scan(_)
        | Request::Count(_)
        | Request::Watch(_)
        | Request::Feed(_)
        | Request::Outcome(_)
        | Request::Locate(_)
        | Request::CreatePartition(_)
        | Request::DeletePartition(_)
        | Request::ExpirePartition(_)
        | Request::Move(_)
        | Request::Pin(_) => false,
        Request::Trade(trade) => trade.parts.iter().any(|part| any(&part.actions)),
    }
}

fn is_within(rule: &Rule, ceiling: &Rule) -> bool {
    rule.access() <= ceiling.access()
        && rule.keyspaces.iter().all(|name| has_keyspace(ceiling, name))
        && rule.partitions.iter().all(|name| has_partition(ceiling, name.as_bytes()))
        && rule
            .partition_prefixes
            .iter()
            .all(|it| covers(&ceiling.partition_prefixes, it.as_bytes()))
        && rule.key_prefixes.iter().all(|it| covers(&ceiling.key_prefixes, it.as_bytes()))
}

fn excerpt(name: &[u8]) -> String {
    name[..name.len().min(64)].escape_ascii().to_string()
}

fn needs(access: Access, place: &str) -> Error {
    let access = format!("{access:?}").to_lowercase();
    Error::new(Reason::Forbidden, format!("this needs a token with {access} access to {place}"))
}

#[cfg(test)]
mod tests {
    use edgeward_api::{
        DeletePartitionRequest, GetRequest, IssuePartitionRequest, PutRequest, TransactRequest,
        action,
    };
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    const NAMES: &[&str] = &["", "a", "ab", "b", "*", "~", "~transfer/", "~transfer/in/1"];

    fn scope() -> impl Strategy<Value = Scope> {
        let list = |names| vec(select(names).prop_map(String::from), 0..3);
        let parts = (0..3, list(&["*", "a", "b"][..]), list(NAMES), list(NAMES), list(NAMES));
        let rule = parts.prop_map(
            |(access, keyspaces, partitions, partition_prefixes, mut key_prefixes)| {
                if access == Access::Write as i32 {
                    key_prefixes.push(String::new());
                }
                Rule { access, keyspaces, partitions, partition_prefixes, key_prefixes }
            },
        );
        vec(rule, 1..3).prop_map(|rules| Scope::new(rules).unwrap())
    }

    fn requests() -> Vec<Request> {
        let mut all = Vec::new();
        for keyspace in ["a", "c"] {
            for (name, key) in NAMES.iter().flat_map(|it| NAMES.iter().map(move |key| (*it, *key)))
            {
                let (keyspace, partition, key) = (keyspace.to_owned(), name.into(), key.into());
                let get = GetRequest { keyspace, partition, key, ..Default::default() };
                let GetRequest { keyspace, partition, key, .. } = get.clone();
                let put = PutRequest { keyspace, partition, key, ..Default::default() };
                let GetRequest { keyspace, partition, .. } = get.clone();
                let delete = DeletePartitionRequest { keyspace, partition, ..Default::default() };
                all.extend([
                    Request::Get(get),
                    Request::Put(put),
                    Request::DeletePartition(delete),
                ]);
            }
        }
        all
    }

    #[test]
    fn only_a_prefix_allows_a_name_to_be_issued() {
        let (keyspace, prefix) = ("a".to_owned(), "match".into());
        let issue = IssuePartitionRequest { keyspace, prefix, ..Default::default() };
        let may_issue = |access: Access, partitions: &[&str], prefixes: &[&str]| {
            let list = |names: &[&str]| names.iter().map(|it| it.to_string()).collect();
            let rule = Rule {
                access: access.into(),
                keyspaces: list(&["a"]),
                partitions: list(partitions),
                partition_prefixes: list(prefixes),
                key_prefixes: list(&[""]),
            };
            let request = Request::IssuePartition(issue.clone());
            Scope::new(vec![rule]).unwrap().check_request(&request).is_ok()
        };
        assert!(may_issue(Access::Write, &[], &["mat"]));
        assert!(!may_issue(Access::Write, &["match"], &[]));
        assert!(!may_issue(Access::Write, &[], &["matches"]));
        assert!(!may_issue(Access::Read, &[], &["mat"]));
    }

    #[test]
    fn a_range_delete_is_refused_exactly_if_it_could_remove_a_record() {
        let bounds = ["", "a", "~", "~transfer", "~transfer/", "~transfer/in/", "~transfer0", "~u"];
        let records = ["~transfer/", "~transfer/in/"];
        for (prefix, start) in bounds.iter().flat_map(|a| bounds.map(|b| (*a, b))) {
            for end in bounds.map(Some).into_iter().chain([None]) {
                let has = |key: &str| {
                    key.starts_with(prefix) && start <= key && end.is_none_or(|it| key < it)
                };
                let (prefix, start, end) = (prefix.into(), start.into(), end.map(Into::into));
                let range = action::DeleteRange { prefix, start, end, limit: 0 };
                let actions = vec![Action { kind: Some(Kind::DeleteRange(range)) }];
                let request = Request::Transact(TransactRequest { actions, ..Default::default() });
                let is_refused = check_no_transfer_record(&request).is_err();
                assert_eq!(is_refused, records.into_iter().any(has), "{request:?}");
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_token_within_its_keys_rules_can_do_nothing_that_they_cannot(
            token in scope(), ceiling in scope(),
        ) {
            prop_assert_eq!(token.first_beyond(&token), None);
            if token.first_beyond(&ceiling).is_none() {
                for request in requests().iter().filter(|it| token.check_request(it).is_ok()) {
                    prop_assert!(ceiling.check_request(request).is_ok(), "{request:?}");
                }
            }
        }
    }
}
