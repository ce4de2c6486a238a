//! Socket options for links where one lost packet must not cost 200 ms.

use std::io;
use std::os::fd::AsRawFd;

use libc::c_int;
use tokio::net::TcpStream;

// From linux/tcp.h, since Linux 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
const TCP_RTO_MIN_US: c_int = 45;
const TCP_DELACK_MAX_US: c_int = 46;

/// The kernel wants two ticks at least, so the second is for those that tick every 10 ms.
const TIMER_CHOICES_US: [c_int; 2] = [5_000, 20_000];

/// Sends at once, and retransmits after milliseconds. Tells whether the kernel can do the latter.
pub fn tune(stream: &TcpStream) -> io::Result<bool> {
    stream.set_nodelay(true)?;
    let set_timers = |us| set(stream, TCP_RTO_MIN_US, us) && set(stream, TCP_DELACK_MAX_US, us);
    Ok(TIMER_CHOICES_US.into_iter().any(set_timers) && set(stream, TCP_RTO_MAX_MS, 1000))
}

#[allow(unsafe_code, reason = "no library wraps these options yet")]
fn set(stream: &TcpStream, option: c_int, value: c_int) -> bool {
    let (pointer, size) = ((&raw const value).cast(), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the socket is open, and `pointer` and `size` describe `value`, which outlives the call.
    unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, option, pointer, size) == 0 }
}
