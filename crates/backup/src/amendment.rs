//! What takes a partition that a backup has already written to a later version. It is stored.

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::image::{Held, Image};

#[derive(Serialize, Deserialize)]
pub(crate) struct Amendment {
    /// The later version, with only the keys that were put.
    pub(crate) image: Image,
    pub(crate) base: Base,
}

/// Which keys of the earlier version remain.
#[derive(Serialize, Deserialize)]
pub(crate) enum Base {
    Nothing,
    AllBut(Vec<Bytes>),
}

impl Amendment {
    pub(crate) fn amend(self, earlier: Image) -> Image {
        let Self { image, base } = self;
        if matches!(base, Base::Nothing) || earlier.is_deleted {
            return image;
        }
        let Image { read_at_ms, expiry, keys, .. } = earlier;
        let keys = base.under(keys.into_iter().collect(), image.keys);
        if image.moment.is_exact {
            return Image { read_at_ms, keys, ..image };
        }
        // Below level 3 the expiry is of a later version. It may have been put off before an item came, or brought
        // forward once the items had left, so the longer life is the one that loses none.
        let expiry = expiry.zip(image.expiry).map(|(a, b)| max_by_key(a, b, |it| it.at_ms));
        Image { read_at_ms, expiry, keys, ..image }
    }
}

impl Base {
    /// What remains of `keys`, with `put` laid over it.
    pub(crate) fn under(
        self,
        mut keys: BTreeMap<Bytes, Held>,
        put: Vec<(Bytes, Held)>,
    ) -> Vec<(Bytes, Held)> {
        let Self::AllBut(removed) = self else { return put };
        for key in removed {
            keys.remove(&key);
        }
        keys.extend(put);
        keys.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::image::Expiry;

    #[test]
    fn a_partition_that_is_rolled_forward_has_the_longer_of_its_two_lives() {
        let image = |at_ms| Image { expiry: Expiry::new(at_ms, None), ..Image::default() };
        for (short, long) in [(Some(1), Some(2)), (Some(1), None)] {
            for (first, last) in [(short, long), (long, short)] {
                let amendment = Amendment { image: image(last), base: Base::AllBut(Vec::new()) };
                assert_eq!(amendment.amend(image(first)), image(long));
            }
        }
    }
}
