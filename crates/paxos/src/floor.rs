//! A floor, and its stored form.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use thin_vec::ThinVec;

use crate::{Ancestry, Ballot, Blob, Configuration, Member};

/// The ballot below which intents are collected: it holds everything that they committed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Floor {
    /// The ballot.
    pub ballot: Ballot,
    /// Its configuration, where all later elections meet.
    pub configuration: Configuration,
    /// Members of collected intents that may not have been told yet. Travelling with the floor,
    /// the list reaches every later leader.
    pub leftovers: ThinVec<Member>,
    /// What the partition is, so that a new member knows. The protocol never looks inside.
    pub descriptor: Blob,
    /// What its leader inherited, and some leaders before it.
    pub ancestry: Ancestry,
}

/// Disk format 9 has no ancestry, and no empty descriptor. So an empty one in its place announces the longer form.
impl Serialize for Floor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { ballot, configuration, leftovers, descriptor, ancestry } = self;
        let head = (ballot, configuration, leftovers);
        match ancestry.is_empty() && !descriptor.is_empty() {
            true => (head, descriptor).serialize(serializer),
            false => (head, Blob::default(), (descriptor, ancestry)).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Floor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Floor;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a floor")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Floor, A::Error> {
        let short = || A::Error::custom("a floor is cut short");
        let (ballot, configuration, leftovers) = parts.next_element()?.ok_or_else(short)?;
        let (descriptor, ancestry) = match parts.next_element::<Blob>()?.ok_or_else(short)? {
            blank if blank.is_empty() => parts.next_element()?.ok_or_else(short)?,
            descriptor => (descriptor, Ancestry::default()),
        };
        Ok(Floor { ballot, configuration, leftovers, descriptor, ancestry })
    }
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;
    use crate::Log;
    use crate::heritage::Heritage;

    #[test]
    fn both_forms_are_read_from_within_other_values() {
        let (ballot, member) = (Ballot::origin(3), Member::founding(NodeId(1)));
        let (configuration, leftovers) = (Configuration::new(vec![vec![member]]), [member].into());
        let descriptor = Blob::from(&b"ada"[..]);
        let format_9 = postcard::to_stdvec(&(ballot, &configuration, &leftovers, &descriptor, 7));
        let old = Floor { ballot, configuration, leftovers, descriptor, ancestry: <_>::default() };
        assert_eq!(postcard::to_stdvec(&(&old, 7)), format_9);
        let ancestry = old.ancestry.then(
            ballot,
            Heritage::new(ballot, &Log::default(), &["x".into()]),
            [&old.configuration].into_iter(),
            None,
        );
        for floor in [old.clone(), Floor { ancestry, ..old }] {
            let bytes = postcard::to_stdvec(&(&floor, 7)).unwrap();
            assert_eq!(postcard::from_bytes(&bytes), Ok((floor, 7)));
        }
    }
}
