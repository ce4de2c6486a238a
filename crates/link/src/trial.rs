//! Which of the transports that are being compared this process uses.

/// Whether the comma-separated `EDGEWARD_TRIAL` holds `word`.
pub fn on_trial(word: &str) -> bool {
    std::env::var("EDGEWARD_TRIAL").is_ok_and(|words| words.split(',').any(|it| it == word))
}
