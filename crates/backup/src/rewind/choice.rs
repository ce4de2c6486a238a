//! Chooses the trails that a rewind reads, and the backups that it begins from.
//!
//! A backup's date only says which to try first. The trail may then show it to be [`Unfit`], and an earlier one is tried.
//! An edition that has no backup yet is begun from nothing, since the feed has given all that was loaded into it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use edgeward_client::api::IdentifyClusterResponse;

use crate::clock::timestamp;
use crate::image::edition_number;
use crate::{Admin, Backup, Manifest, Place, Target, Trail};

pub(super) struct Choice<'a> {
    root: &'a Place,
    as_of_ms: u64,
    /// All of one cluster. The first is of the keyspace that the operator has named.
    trails: Vec<Trail>,
    /// Whether this cluster has trails of its own here, which do not reach the moment.
    is_second_best: bool,
    /// For each keyspace, a backup of the last edition that had been replaced by the moment.
    ended: BTreeMap<String, (Backup, Replacement)>,
    misdated: BTreeSet<String>,
}

/// Why a rewind cannot begin from a backup.
#[derive(Clone, Copy)]
pub(super) enum Unfit {
    Replaced(Replacement),
    /// It has changes from after the moment, so the clock that dated it was slow.
    Misdated,
}

#[derive(Clone, Copy)]
pub(super) struct Replacement {
    pub(super) at_ms: u64,
    /// The number of the edition that served next, if that is known.
    pub(super) successor: Option<u64>,
}

/// What a keyspace begins from.
pub(super) struct Start {
    pub(super) trail: Trail,
    pub(super) base: Backup,
    /// Whether that is no backup, but stands for its edition before it was loaded.
    pub(super) is_blank: bool,
}

impl<'a> Choice<'a> {
    /// It also sets the clock of `admin` by the cluster's.
    pub(super) async fn new(
        admin: &Admin,
        (root, named): (&'a Place, Option<&str>),
        as_of_ms: u64,
        target: &Target,
    ) -> Result<Self> {
        let every = Trail::every_in(root).await?;
        let IdentifyClusterResponse { id: own_id, dropped_ms } =
            identify(admin, named, target).await?;
        let (trails, is_second_best, ended, misdated) = Default::default();
        let mut this = Self { root, as_of_ms, trails, is_second_best, ended, misdated };
        let mut clusters = BTreeMap::<_, Vec<_>>::new();
        for trail in every {
            clusters.entry(trail.cluster_id().to_owned()).or_default().push(trail);
        }
        let own = clusters.remove(&own_id);
        let has_own = own.is_some();
        let (mut best, mut first_error) = (None, None);
        for (at, trails) in own.into_iter().chain(clusters.into_values()).enumerate() {
            let is_own = has_own && at == 0;
            match this.needed(trails, named, target) {
                Ok(trails) => {
                    let base = trails[0].base(|it| this.suits(it)).await?;
                    let rank = (base.map(|it| (is_own, it.manifest.started_ms)), is_own);
                    if best.as_ref().is_none_or(|(best, _)| rank > *best) {
                        best = Some((rank, trails));
                    }
                }
                // What the operator has left unsaid must not bring another cluster's data.
                Err(error) if is_own && named.is_none() => return Err(error),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        let Some(((_, is_own), trails)) = best else {
            return Err(first_error.expect("there is some trail"));
        };
        for (at, trail) in trails.into_iter().enumerate() {
            // One that has been dropped comes back if it was still there at the moment. `bf22d2d2` does not say when that was.
            let was_there = async || match dropped_ms.get(trail.keyspace()) {
                Some(at_ms) => Ok(*at_ms > as_of_ms),
                None => trail.goes_beyond(as_of_ms).await,
            };
            if (at == 0 || !is_own || admin.newest_keyspace(trail.keyspace()).await?.is_some())
                || was_there().await? && trail.base(|it| this.suits(it)).await?.is_some()
            {
                this.trails.push(trail);
            }
        }
        Ok(Self { is_second_best: has_own && !is_own, ..this })
    }

    /// Of one cluster's trails.
    fn needed(
        &self,
        mut trails: Vec<Trail>,
        named: Option<&str>,
        target: &Target,
    ) -> Result<Vec<Trail>> {
        let (root, is_all) = (self.root, target.takes_cut() && target.delete_others);
        let named = match (named, &trails[..]) {
            (Some(name), _) => name.to_owned(),
            (None, all) if all.iter().any(|it| it.keyspace() == "local") => "local".into(),
            (None, [first, rest @ ..]) if rest.is_empty() || is_all => first.keyspace().into(),
            (None, _) => bail!("{root} follows several keyspaces: name one with --keyspace"),
        };
        trails.retain(|it| it.keyspace() == named || target.takes_cut());
        trails.sort_by_key(|it| it.keyspace() != named);
        let has_named = trails.first().is_some_and(|it| it.keyspace() == named);
        ensure!(has_named, "{root} has no continuous backup of {named}");
        Ok(trails)
    }

    fn suits(&self, it: &Manifest) -> bool {
        let number = |it: &Manifest| edition_number(it.address());
        (it.finished_ms <= self.as_of_ms && !self.misdated.contains(&it.name))
            && self.ended.get(&it.keyspace).is_none_or(|last| number(it) > number(&last.0.manifest))
    }

    /// The keyspaces that are to go back, and why others cannot.
    pub(super) async fn starts(&self) -> Result<(Vec<Start>, Vec<String>)> {
        let (root, time) = (self.root, timestamp(self.as_of_ms));
        let (mut found, mut absent) = (Vec::new(), Vec::new());
        for trail in &self.trails {
            let name = trail.keyspace();
            let start = |base, is_blank| Start {
                trail: Trail { place: trail.place.clone() },
                base,
                is_blank,
            };
            let start = match (trail.base(|it| self.suits(it)).await?, self.ended.get(name)) {
                (Some(base), _) => Ok(start(base, false)),
                (None, Some((old, Replacement { successor: Some(number), .. }))) => {
                    Ok(start(blank_after(old, *number), true))
                }
                (None, Some((_, Replacement { at_ms, .. }))) => Err(format!(
                    "a whole restore replaced {name} at {}, and no backup was taken between that and {time}",
                    timestamp(*at_ms)
                )),
                (None, None) => Err(format!(
                    "{root} has no backup of {name} from before {time} that its recorder goes on from"
                )),
            };
            match start {
                Ok(start) => found.push(start),
                Err(why) if found.is_empty() => bail!(why),
                Err(why) => absent.push(why),
            }
        }
        let saved = Vec::from_iter(found.iter_mut().filter(|it| !it.is_blank));
        if saved.len() > 1 {
            let trails = Vec::from_iter(saved.iter().map(|it| &it.trail));
            match Trail::bases(&trails, |it| self.suits(it)).await? {
                Some(bases) => saved.into_iter().zip(bases).for_each(|(it, base)| it.base = base),
                None => absent.push(format!(
                    "{root} has no backup of all its followed keyspaces together from before {time}"
                )),
            }
        }
        Ok((found, absent))
    }

    pub(super) fn pass_over(&mut self, backup: &Backup, unfit: Unfit) {
        let Manifest { keyspace, name, .. } = backup.manifest.clone();
        match unfit {
            Unfit::Replaced(it) => _ = self.ended.insert(keyspace, (backup.clone(), it)),
            Unfit::Misdated => _ = self.misdated.insert(name),
        }
    }

    pub(super) fn doubt(&self) -> Option<String> {
        let (root, id) = (self.root, self.trails[0].cluster_id());
        let doubt = || format!("{root} has that time only of another cluster, whose ID is {id}");
        self.is_second_best.then(doubt)
    }
}

/// A backup that has no partitions, of a later edition. It keeps the dates, from which the trail is read.
fn blank_after(Backup { place, manifest }: &Backup, edition: u64) -> Backup {
    let edition = Some(format!("{}@{edition}", manifest.keyspace));
    let (segments, amendments, crossings) = Default::default();
    let manifest = Manifest {
        edition,
        segments,
        amendments,
        crossings,
        partitions: 0,
        keys: 0,
        ..manifest.clone()
    };
    Backup { place: place.clone(), manifest }
}

/// A token may have only some keyspaces, and the one to rewind may be yet to be created.
async fn identify(
    admin: &Admin,
    named: Option<&str>,
    target: &Target,
) -> Result<IdentifyClusterResponse> {
    let listed = admin.client.keyspaces().await?;
    let is_meant = |name: &str| Some(name) == named || Some(name) == target.into.as_deref();
    let Some(keyspace) = listed.iter().find(|it| is_meant(&it.name)).or(listed.first()) else {
        bail!("the token may read no keyspace");
    };
    admin.now(&keyspace.name).await?;
    Ok(admin.identify(&keyspace.name, true).await?)
}
