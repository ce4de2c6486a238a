//! Shows how far a long command has come, on standard error.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

/// Where standard error is a log, a line is printed this often.
const LOG_GAP: Duration = Duration::from_secs(10);

/// A bar that counts partitions.
pub(super) fn partitions() -> ProgressBar {
    bar(None, "{wide_bar} {human_pos} of {human_len} partitions, {eta} left")
}

/// A bar that counts bytes, of which there are `total` if that is known.
pub(super) fn bytes(total: Option<u64>) -> ProgressBar {
    match total {
        Some(_) => bar(total, "{wide_bar} {binary_bytes} of {binary_total_bytes}, {eta} left"),
        None => bar(None, "{spinner} {binary_bytes}, at {binary_bytes_per_sec}"),
    }
}

fn bar(total: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::with_draw_target(total, ProgressDrawTarget::stderr());
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    if bar.is_hidden() {
        let weak = bar.downgrade();
        std::thread::spawn(move || {
            while let ((), Some(bar)) = (std::thread::sleep(LOG_GAP), weak.upgrade()) {
                let total = bar.length().map_or(String::new(), |total| format!(" of {total}"));
                eprintln!("progress: {}{total}", bar.position());
            }
        });
    }
    bar
}
