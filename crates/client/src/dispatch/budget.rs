//! What limits hedges, and retries after overload.

/// Allows extra attempts in proportion to successes, so that they cannot feed on themselves.
pub(super) struct Budget(f32);

impl Budget {
    const FULL: f32 = 200.0;
    pub(super) const PER_SUCCESS: f32 = 0.1;
    pub(super) const PER_SECOND: f32 = 20.0;

    pub(super) fn full() -> Self {
        Self(Self::FULL)
    }

    pub(super) fn earn(&mut self, amount: f32) {
        self.0 = (self.0 + amount).min(Self::FULL);
    }

    pub(super) fn spend(&mut self) -> bool {
        let allowed = self.0 >= 1.0;
        self.0 -= f32::from(allowed);
        allowed
    }
}
