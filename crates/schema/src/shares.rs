//! How much of the directory, and of a registry, players may take.
//!
//! **The rule: a player adds an entry only while three quarters of the partition that would hold it are
//! free, and its subject has fewer than its share of entries there.** The last sixteenth of a registry that players
//! may fill is for subjects with only a few names, so that it takes thousands of accounts to keep those out.
//!
//! These are conditions of the write that adds the entry, so every replica gives the same verdict, and it
//! does not matter through how many nodes a player asks. The same write leaves a *receipt*, a key that
//! names the subject and the partition, and a share is a count of those. A chosen name keeps its entry
//! when it is deleted, and so its receipt stays too. That of an issued name expires after the name has.
//!
//! The rest of the room is for servers, and for entries that grow as their partitions move or retire. A
//! rebuilt directory has no receipts, and nor has a cluster that was restored. The test of room needs none.

use bytes::Bytes;
use edgeward_paxos::PartitionId;
use edgeward_store::limits::{MAX_ID_LEAD_MS, MAX_PARTITION_BYTES};
use edgeward_store::{Action, Condition, Test};

use crate::issued::IssuedName;
use crate::name_index::RECEIPTS;
pub use crate::player::{Player, Shortage};
use crate::{Address, Catalog, homes};

/// What a partition of the directory, or a registry, must have left for a player to add to it.
pub const RESERVED_BYTES: u64 = MAX_PARTITION_BYTES / 4 * 3;
/// What a registry must have left for a subject that has [`FEW_ISSUED_NAMES`] there already.
const RESERVED_FROM_MANY_BYTES: u64 = RESERVED_BYTES + MAX_PARTITION_BYTES / 16;
const FEW_ISSUED_NAMES: u64 = 8;
/// Like [`RESERVED_BYTES`], for an epitaph. Players can cause those too, and it is not known whose they are.
pub const RESERVED_FROM_EPITAPHS_BYTES: u64 = MAX_PARTITION_BYTES / 4;
/// The chosen names of one subject, which are divided evenly among the directory's partitions.
pub const CHOSEN_NAMES: u64 = 1024;
/// With a smaller share of each, a few names that hash alike would use one up.
const LEAST_CHOSEN_NAMES_EACH: u64 = 16;
/// The issued names of one subject in one registry.
pub const ISSUED_NAMES: u64 = 10_000;

/// What a player's creation adds to the write that puts its first entry.
#[derive(Clone, Debug)]
pub struct Claim {
    player: Player,
    id: PartitionId,
    share: u64,
    /// For an issued name: how long it counts.
    ttl_ms: Option<u64>,
}

impl Claim {
    /// For a name that has no entry, not even a tombstone.
    pub fn new(player: Player, address: &Address, catalog: &Catalog) -> Self {
        let Some(name) = IssuedName::parse(address.name()) else {
            let each = CHOSEN_NAMES / u64::from(catalog.topology.file().directory_partitions);
            // No hash spreads the names that have a home.
            let has_home = homes::home_of(address.keyspace(), address.name(), catalog).is_some();
            let share = if has_home { CHOSEN_NAMES } else { each.max(LEAST_CHOSEN_NAMES_EACH) };
            return Self { player, id: address.id(), share, ttl_ms: None };
        };
        // The entry stays until the partition has ended and has forgotten its results.
        let after_ms = MAX_ID_LEAD_MS + catalog.result_ttl_ms(address.keyspace());
        let ttl_ms = Some(name.lifetime_ms.saturating_add(after_ms));
        Self { player, id: address.id(), share: ISSUED_NAMES, ttl_ms }
    }

    pub fn player(&self) -> Player {
        self.player
    }

    /// What it means that the condition at this place among [`Self::conditions`] has failed.
    pub(crate) fn shortage(&self, condition: usize) -> Shortage {
        shortage(condition, self.ttl_ms.is_some())
    }

    pub(crate) fn conditions(&self) -> impl Iterator<Item = Condition> {
        let few = Test::RoomOrFewerKeys(RESERVED_FROM_MANY_BYTES, FEW_ISSUED_NAMES);
        let tests = [Test::FewerKeys(self.share), Test::Room(RESERVED_BYTES)];
        let tests = tests.into_iter().chain(self.ttl_ms.map(|_| few));
        tests.map(|test| Condition { key: self.prefix().into(), test })
    }

    pub(crate) fn receipt(&self) -> Action {
        let key = [&self.prefix()[..], &self.id.to_bytes()].concat().into();
        Action::Put { key, value: Bytes::new(), ttl_ms: self.ttl_ms }
    }

    fn prefix(&self) -> Vec<u8> {
        [RECEIPTS, &self.player.to_bytes()].concat()
    }
}

/// See [`Claim::shortage`].
pub(crate) fn shortage(condition: usize, is_issued: bool) -> Shortage {
    match (condition, is_issued) {
        (0, false) => Shortage::ChosenNames,
        (0, true) => Shortage::IssuedNames,
        _ => Shortage::Room,
    }
}

#[cfg(test)]
mod tests {
    use edgeward_paxos::{Configuration, Member};
    use edgeward_store::{
        Body, Clock, Command, MemoryPages, RequestId, Retention, State, Version, Write,
    };
    use edgeward_topology::{NodeId, Topology, TopologyFile};

    use super::*;
    use crate::creation::{Epitaph, Update, took_effect};
    use crate::{Answer, Descriptor};

    const START_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// One partition of the directory, or a registry.
    struct Home {
        state: State,
        catalog: Catalog,
        now_ms: u64,
        names: u128,
    }

    impl Home {
        fn new() -> Self {
            let mut file = TopologyFile::grid([1, 3, 1], |_, _| 0, |_| Default::default());
            file.directory_partitions = 1;
            let catalog = Catalog::founding(Topology::new(file).unwrap());
            let state = State::new(Version(0), Retention::default());
            Self { state, catalog, now_ms: START_MS, names: 0 }
        }

        /// Adds a name that is as long as any. It is an issued one if it has a lifetime.
        fn add(&mut self, subject: Option<&str>, lifetime_ms: Option<u64>) -> Result<(), Shortage> {
            self.names += 1;
            let (prefix, id) = (&[b'm'; 200], RequestId::new(self.now_ms, self.names));
            let name = match lifetime_ms {
                Some(lifetime_ms) => IssuedName { prefix, zone: "z", lifetime_ms, id }.encode(),
                None => format!("{:0256}", self.names).into(),
            };
            let (address, me) = (Address::new("local".into(), name), Member::founding(NodeId(0)));
            let members = Configuration::new(vec![vec![me]]);
            let mut update = match lifetime_ms {
                Some(_) => Update::issue(&address, (me, 0), members, 0),
                None => Update::create(&address, None, (me.node, members), 0, self.now_ms),
            };
            if let Some(player) = subject.map(Player::named) {
                update = update.claimed_by(Claim::new(player, &address, &self.catalog));
            }
            let (id, body) = (update.request_id(), update.body(address.id(), None));
            let write = Command::Write { id, body, clock: Clock::agreed(self.now_ms, 1000) };
            let written = self.state.apply(&write.encode(), &mut MemoryPages::default());
            let answer = Answer::Written(written.unwrap().unwrap().expect("it is never full"));
            let refusal = update.refusal(&answer);
            assert_eq!(took_effect(&answer), refusal.is_none());
            refusal.map_or(Ok(()), |(_, shortage)| Err(shortage))
        }

        fn take_all(&mut self, subject: &str, lifetime_ms: Option<u64>) -> (u64, Shortage) {
            let refusal = |count| Some((count, self.add(Some(subject), lifetime_ms).err()?));
            (0..2 * ISSUED_NAMES).find_map(refusal).expect("it was given all that it asked for")
        }
    }

    #[test]
    fn any_number_of_players_leave_most_of_the_directory_to_servers() {
        let (mut home, mut players) = (Home::new(), 0);
        while home.take_all(&players.to_string(), None) == (CHOSEN_NAMES, Shortage::ChosenNames) {
            players += 1;
        }
        assert!(players > 100, "{players} players took all");
        assert_eq!(home.add(Some("ada"), None), Err(Shortage::Room));
        assert!(home.state.size() <= MAX_PARTITION_BYTES / 4);
        assert_eq!(home.add(None, None), Ok(()));
    }

    #[test]
    fn epitaphs_leave_room_for_servers_too() {
        let (mut home, me) = (Home::new(), Member::founding(NodeId(0)));
        let command = |body| {
            let (id, clock) = (RequestId::REPEATABLE, Clock::agreed(START_MS, 1000));
            Command::Write { id, body, clock }.encode()
        };
        let delete = command(Body::encode(&Write::DeletePartition).unwrap());
        let is_refused = |number| {
            let id = RequestId::new(START_MS, number);
            let name = IssuedName { prefix: &[b'm'; 200], zone: "z", lifetime_ms: HOUR_MS, id };
            let address = Address::new("local".into(), name.encode());
            let birth = Update::issue(&address, (me, 0), Configuration::new(vec![vec![me]]), 0);
            let mut state = Descriptor::of(birth.entry().floor()).first_state();
            state.apply(&delete, &mut MemoryPages::default()).unwrap();
            let write = command(Epitaph::new(birth.entry().floor(), &state, START_MS).body);
            let written = home.state.apply(&write, &mut MemoryPages::default());
            written.unwrap().unwrap().expect("it is never full").failed_condition.is_some()
        };
        assert!((0..).position(is_refused) > Some(100_000));
        assert_eq!(home.add(None, None), Ok(()));
    }

    #[test]
    fn a_players_issued_names_count_until_their_lifetimes_are_over() {
        let mut home = Home::new();
        assert_eq!(home.take_all("eve", Some(HOUR_MS)), (ISSUED_NAMES, Shortage::IssuedNames));
        assert_eq!([Some("ada"), None].map(|it| home.add(it, Some(HOUR_MS))), [Ok(()); 2]);
        home.now_ms += HOUR_MS;
        assert_eq!(home.add(Some("eve"), Some(1)), Err(Shortage::IssuedNames));
        home.now_ms += HOUR_MS;
        assert_eq!(home.take_all("eve", Some(HOUR_MS)), (ISSUED_NAMES, Shortage::IssuedNames));
    }

    #[test]
    fn two_dozen_accounts_that_take_all_they_can_leave_another_player_a_name() {
        let (mut home, lifetime_ms) = (Home::new(), Some(HOUR_MS));
        (0..24).for_each(|account| _ = home.take_all(&account.to_string(), lifetime_ms));
        home.add(None, lifetime_ms).expect("servers have the rest");
        home.add(Some("ada"), lifetime_ms).expect("she has no name yet");
    }

    #[test]
    fn it_takes_thousands_of_accounts_to_fill_the_players_part_of_a_registry() {
        let (mut home, lifetime_ms) = (Home::new(), Some(HOUR_MS));
        let mut taken = (0..).map(|it: u32| home.take_all(&it.to_string(), lifetime_ms).0);
        let accounts = taken.position(|names| names == 0);
        assert!(accounts > Some(2000), "{accounts:?} accounts took all");
        assert!(home.state.size() <= MAX_PARTITION_BYTES / 4 + 1024);
        assert_eq!(home.add(None, lifetime_ms), Ok(()));
    }
}
