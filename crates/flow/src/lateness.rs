//! Shortens a request's timeout on a node whose thread is starved, so that its answer is in time.

/// How late a node's turns have lately been. It fades by half of the time that passes.
#[derive(Debug, Default)]
pub struct Lateness {
    late_us: u64,
    updated_us: u64,
}

impl Lateness {
    /// A turn that was due at `due_us` begins.
    pub fn on_turn(&mut self, due_us: u64, now_us: u64) {
        let elapsed_us = now_us.saturating_sub(std::mem::replace(&mut self.updated_us, now_us));
        self.late_us =
            self.late_us.saturating_sub(elapsed_us / 2).max(now_us.saturating_sub(due_us));
    }

    /// What remains of the timeout of a request that has waited for `waited_us` since it was read.
    /// It has also waited in its socket, and so will its answer. A quarter always remains.
    pub fn time_left_ms(&self, timeout_ms: u32, waited_us: u64) -> u32 {
        let lost_ms = (waited_us + 2 * self.late_us) / 1000;
        timeout_ms - lost_ms.min((timeout_ms / 4 * 3).into()) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lateness_counts_twice_and_fades() {
        let mut lateness = Lateness::default();
        lateness.on_turn(0, 200_000);
        assert_eq!([1000, 400].map(|it| lateness.time_left_ms(it, 10_000)), [590, 100]);
        lateness.on_turn(600_000, 600_000);
        assert_eq!(lateness.time_left_ms(1000, 0), 1000);
    }
}
