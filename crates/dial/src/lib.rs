//! From an address to a TCP connection, for nodes and clients alike. `names` keeps each name's last
//! good addresses, and this module races them.

mod names;

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

pub use edgeward_topology::{Address, CLIENT_PORT};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::names::Names;

/// How long one of a name's addresses may be silent before the next is tried too.
const STAGGER: Duration = Duration::from_millis(100);

/// What one process remembers. A fork makes its own, since it lacks the threads that were to end its
/// parent's lookups and release its locks.
struct Process {
    id: u32,
    names: Names,
    /// How often each address has been dialled, if its host has several.
    dials: Mutex<BTreeMap<String, usize>>,
    fork: OnceLock<Box<Self>>,
}

impl Process {
    fn this() -> &'static Self {
        static FIRST: OnceLock<Box<Process>> = OnceLock::new();
        Self::find(&FIRST, std::process::id())
    }

    fn find(place: &OnceLock<Box<Self>>, id: u32) -> &Self {
        let process = place.get_or_init(|| {
            let names = Names::new(names::ask_system);
            Box::new(Self { id, names, dials: Mutex::default(), fork: OnceLock::new() })
        });
        if process.id == id { process } else { Self::find(&process.fork, id) }
    }
}

/// Gives at least one address. It waits for the resolver only if the name has never had one, and
/// fails as `NotFound` if there is no such name. The lookup goes on if its caller gives up.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let Address { host, port } = Address::parse(address, CLIENT_PORT).map_err(io::Error::other)?;
    let mut found = Process::this().names.look_up(&host).await?;
    found.iter_mut().for_each(|it| it.set_port(port));
    Ok(found)
}

/// Notes that the owner of `address` has proved itself from `seen`. Its name is looked up now, while
/// that may still work, and if it has never had an address it gets that one.
pub async fn learn(address: String, seen: SocketAddr) {
    if look_up(&address).await.is_err()
        && let Ok(Address { host, .. }) = Address::parse(&address, CLIENT_PORT)
    {
        Process::this().names.assume(&host, (seen.ip().to_canonical(), 0).into());
    }
}

/// Connects to whichever of the host's addresses answers first. Each has `patience` to do so, which
/// leaves out the lookup.
pub async fn connect(address: &str, patience: Duration) -> io::Result<TcpStream> {
    race(in_turn(address, look_up(address).await?), patience).await
}

/// A frozen process still accepts connections, so none may always be first.
fn in_turn(address: &str, mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
    if let count @ 2.. = found.len() {
        let mut dials = Process::this().dials.lock().expect("no holder panics");
        found.rotate_left(
            *dials.entry(address.into()).and_modify(|it| *it += 1).or_default() % count,
        );
    }
    found
}

async fn race(addresses: Vec<SocketAddr>, patience: Duration) -> io::Result<TcpStream> {
    let attempt =
        move |address| async move { timeout(patience, TcpStream::connect(address)).await? };
    if let [only] = addresses[..] {
        return attempt(only).await;
    }
    let (mut attempts, mut addresses) = (JoinSet::new(), addresses.into_iter());
    let mut failure = io::ErrorKind::NotFound.into();
    loop {
        if let Some(address) = addresses.next() {
            attempts.spawn(attempt(address));
        }
        let Ok(ended) = timeout(STAGGER, attempts.join_next()).await else { continue };
        match ended.transpose()? {
            Some(Ok(stream)) => return Ok(stream),
            Some(Err(error)) => failure = error,
            None => return Err(failure),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[test]
    fn each_dial_begins_with_the_next_address() {
        let found = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        assert_eq!([(); 4].map(|()| in_turn("store:1", found.into())[0].port()), [1, 2, 3, 1]);
    }

    #[test]
    fn a_fork_does_not_need_the_locks_of_its_parent() {
        let first = OnceLock::new();
        let _held = Process::find(&first, 1).dials.lock().unwrap();
        let is_free = |id| Process::find(&first, id).dials.try_lock().is_ok();
        assert_eq!([1, 2, 3, 1].map(is_free), [false, true, true, false]);
    }

    #[tokio::test]
    async fn a_silent_and_a_refusing_address_do_not_hide_a_good_one() {
        let [silent, refusing] = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        });
        // A listener whose backlog is full drops what else comes.
        let silent = silent.listen(0).unwrap();
        let _waiting = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let good = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let all = [silent.local_addr(), refusing.local_addr(), good.local_addr()];
        let all = all.map(Result::unwrap);
        let won = timeout(Duration::from_secs(60), race(all.into(), Duration::MAX)).await;
        assert_eq!(won.unwrap().unwrap().peer_addr().unwrap(), all[2]);
        race(all[..2].into(), STAGGER).await.unwrap_err();
    }
}
