//! Shows how far a long command has come, on standard error.

use std::cell::RefCell;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

/// Where standard error is a log, a line is printed this often.
const LOG_GAP: Duration = Duration::from_secs(10);

/// Is told how many partitions are done, and of how many. It shows a bar until that is all of them.
pub(super) fn of_partitions() -> impl Fn(u64, u64) {
    counting(partitions)
}

/// The same for the files of a trail.
pub(super) fn of_files() -> impl Fn(u64, u64) {
    counting(|| bar(None, "{wide_bar} {human_pos} of {human_len} files of changes, {eta} left"))
}

fn counting(new: fn() -> ProgressBar) -> impl Fn(u64, u64) {
    let shown = RefCell::new(None);
    move |done, total| {
        let mut shown = shown.borrow_mut();
        let bar = shown.get_or_insert_with(new);
        bar.set_length(total);
        bar.set_position(done);
        shown.take_if(|_| done == total);
    }
}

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
