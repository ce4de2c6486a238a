//! The numbers that tell one write, move or consumer from all others.
//!
//! **Each comes straight from the operating system.** A fork, or an image of the process, copies any
//! generator or pool in memory, and the copies' writes would then be taken for repeats of each other.

use rand::TryRngCore;
use rand::rngs::OsRng;

/// A number other than zero, which no copy of this process draws too.
pub fn random_number() -> u64 {
    (random_bits() as u64).max(1)
}

pub(crate) fn random_bits() -> u128 {
    let mut bytes = [0; 16];
    OsRng.try_fill_bytes(&mut bytes).expect("the system gives random numbers");
    u128::from_le_bytes(bytes)
}
