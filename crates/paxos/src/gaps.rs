//! Where a node is not known to be sound, said of nodes so that it holds for configurations that nobody has named.

use std::collections::BTreeSet;

use edgeward_topology::NodeId;
use serde::{Deserialize, Serialize, Serializer};

use crate::{Configuration, Member};

/// A node is sound in every configuration that has none of these nodes, and not both of any of these pairs.
/// By default it is sound in none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(from = "Form")]
pub struct Gaps {
    nodes: Option<BTreeSet<NodeId>>,
    /// Each has its lower node first, and neither is in `nodes`.
    pairs: BTreeSet<(NodeId, NodeId)>,
}

/// How it is sent and sealed. The first two are an `Option`'s, and the last needs level 5.
#[derive(Deserialize)]
enum Form {
    Everywhere,
    Nodes(BTreeSet<NodeId>),
    Paired(BTreeSet<NodeId>, BTreeSet<(NodeId, NodeId)>),
}

impl From<Form> for Gaps {
    fn from(form: Form) -> Self {
        match form {
            Form::Everywhere => Self::EVERYWHERE,
            Form::Nodes(nodes) => Self::of(nodes),
            Form::Paired(nodes, pairs) => Self { nodes: Some(nodes), pairs },
        }
    }
}

impl Serialize for Gaps {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.nodes.as_ref().filter(|_| !self.pairs.is_empty()) {
            Some(nodes) => to.serialize_newtype_variant("Form", 2, "Paired", &(nodes, &self.pairs)),
            None => self.nodes.serialize(to),
        }
    }
}

impl Gaps {
    pub(crate) const EVERYWHERE: Self = Self { nodes: None, pairs: BTreeSet::new() };

    /// Those of a node that is sound everywhere.
    pub fn none() -> Self {
        Self::of([])
    }

    /// Whether the node is sound everywhere.
    pub fn is_empty(&self) -> bool {
        self.nodes.as_ref().is_some_and(BTreeSet::is_empty) && self.pairs.is_empty()
    }

    /// Whether the node is sound in no configuration that has `node`.
    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node))
    }

    /// Leaves only what both say.
    pub fn add(&mut self, other: &Self) {
        let (Some(ours), Some(theirs)) = (&mut self.nodes, &other.nodes) else {
            return *self = Self::EVERYWHERE;
        };
        ours.extend(theirs);
        self.pairs.extend(&other.pairs);
        self.pairs.retain(|(one, other)| !ours.contains(one) && !ours.contains(other));
    }

    pub(crate) fn of(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { nodes: Some(nodes.into_iter().collect()), pairs: BTreeSet::new() }
    }

    /// The same in every configuration that has `owner`. In others, the nodes that `are_paired` no longer count.
    pub(crate) fn paired_with(
        mut self,
        owner: NodeId,
        are_paired: impl Fn(NodeId) -> bool,
    ) -> Self {
        let paired = self.nodes.iter_mut().flat_map(|it| it.extract_if(.., |it| are_paired(*it)));
        self.pairs.extend(paired.map(|it| (it.min(owner), it.max(owner))));
        self
    }

    #[inline]
    pub(crate) fn spare(&self, configuration: &Configuration) -> bool {
        self.is_empty() || self.spare_all(configuration.members())
    }

    pub(crate) fn spare_all(&self, members: &[Member]) -> bool {
        let is_paired =
            |one: &Member| members.iter().any(|other| self.pairs.contains(&(one.node, other.node)));
        !members.iter().any(|it| self.contains(it.node))
            && (self.pairs.is_empty() || !members.iter().any(is_paired))
    }

    /// Of its nodes, and of its pairs.
    pub(crate) fn count(&self) -> (usize, usize) {
        (self.nodes.as_ref().map_or(usize::MAX, BTreeSet::len), self.pairs.len())
    }

    /// Whether the node is sound in every configuration of which no node passes `test`.
    pub(crate) fn are_within(&self, test: impl Fn(NodeId) -> bool) -> bool {
        self.nodes.as_ref().is_some_and(|nodes| nodes.iter().copied().all(&test))
            && self.pairs.iter().all(|(one, other)| test(*one) || test(*other))
    }

    /// Both are true, and it keeps the one that says more. A gap that is `costly` outweighs any others.
    pub(crate) fn keep_better(&mut self, other: Self, is_costly: impl Fn(NodeId) -> bool) {
        self.keep_cheaper(other, is_costly, |_| false);
    }

    /// The same, where a gap that `is_cheap` counts for as little as a pair.
    pub(crate) fn keep_cheaper(
        &mut self,
        other: Self,
        is_costly: impl Fn(NodeId) -> bool,
        is_cheap: impl Fn(NodeId) -> bool,
    ) {
        let cost = |gaps: &Self| {
            let Some(nodes) = &gaps.nodes else { return (true, usize::MAX, gaps.count()) };
            let dear = || nodes.iter().copied().filter(|it| !is_cheap(*it));
            (dear().any(&is_costly), dear().count(), gaps.count())
        };
        if cost(&other) <= cost(self) {
            *self = other;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_with_no_pair_are_sent_as_they_were_and_any_come_back_whole() {
        let nodes = BTreeSet::from([NodeId(1), NodeId(4)]);
        let (plain, old) = (Gaps::of(nodes.clone()), postcard::to_stdvec(&Some(nodes)));
        assert_eq!(postcard::to_stdvec(&plain), old);
        for gaps in [Gaps::EVERYWHERE, plain.clone(), plain.paired_with(NodeId(2), |it| it.0 == 1)]
        {
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&gaps).unwrap()), Ok(gaps));
        }
    }
}
