//! How the machines of a run pass data to each other: times, and recorded histories.
//!
//! Nothing here is a command. In each round every machine sends every other one message, and goes
//! on when it has all of its own, which is all that keeps the stages of a run in step.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use edgeward_link::now_us;

use crate::Host;
use crate::clock::Clock;

/// How long a machine waits for the slowest to reach the same round.
const PATIENCE: Duration = Duration::from_secs(480);
const SOCKET_PATIENCE: Duration = Duration::from_secs(30);
const SENDERS: usize = 16;
const MESSAGE_BYTES_MAX: u64 = 16 << 30;
const CLOCK_PROBES: usize = 16;

/// What a message says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Round {
    /// Nothing: it is sent for the time in its receipt.
    Time,
    /// The sender has started.
    Present,
    /// The sender's partitions are filled, and this is when it could begin the load.
    Filled,
    /// The sender's faults are over.
    Healed,
    /// The sender's writes are over, and this is how far off its clock may have been.
    Quiet,
    /// What the sender recorded of the partitions that the receiver checks.
    History,
}

pub(crate) struct Exchange {
    hosts: Vec<Host>,
    me: usize,
    inbox: Arc<Inbox>,
    listening: Option<SocketAddr>,
}

struct Inbox {
    /// Sums up the plan, so that machines that were started differently refuse each other.
    run_key: u64,
    machines: u64,
    messages: Mutex<BTreeMap<(u64, u64), Vec<u8>>>,
    arrival: Condvar,
    closed: AtomicBool,
}

impl Exchange {
    /// A lone machine opens no port.
    pub(crate) fn open(hosts: &[Host], me: usize, run_key: u64) -> Result<Self> {
        let (messages, arrival, closed) = Default::default();
        let machines = hosts.len() as u64;
        let inbox = Arc::new(Inbox { run_key, machines, messages, arrival, closed });
        let mut exchange = Self { hosts: hosts.to_vec(), me, inbox, listening: None };
        if hosts.len() > 1 {
            let listener = listen(&hosts[me]).context("cannot listen for the other machines")?;
            exchange.listening = Some(listener.local_addr()?);
            let inbox = Arc::clone(&exchange.inbox);
            thread::spawn(move || inbox.accept(&listener));
        }
        Ok(exchange)
    }

    /// Gives each other machine its message, and returns theirs.
    pub(crate) fn swap(
        &self,
        round: Round,
        message_for: impl Fn(usize) -> Result<Vec<u8>> + Sync,
    ) -> Result<Vec<Vec<u8>>> {
        let deadline = Instant::now() + PATIENCE;
        // Each begins with its successor, so that they do not all call on one machine at once.
        let others: Vec<_> = (self.me + 1..self.hosts.len()).chain(0..self.me).collect();
        let send_all = |share: &[usize]| {
            share.iter().try_for_each(|&to| self.deliver(to, round, &message_for(to)?, deadline))
        };
        thread::scope(|scope| {
            let shares = others.chunks(others.len().div_ceil(SENDERS).max(1));
            let senders: Vec<_> = shares.map(|share| scope.spawn(|| send_all(share))).collect();
            senders.into_iter().try_for_each(|sender| sender.join().expect("it does not panic"))
        })?;
        others.iter().map(|&from| self.receive(from, round, deadline)).collect()
    }

    /// The largest of every machine's number.
    pub(crate) fn max(&self, round: Round, ours: u64) -> Result<u64> {
        let theirs = self.swap(round, |_| Ok(ours.to_le_bytes().into()))?;
        theirs.iter().try_fold(ours, |max, bytes| Ok(max.max(read_number(&mut &bytes[..])?)))
    }

    /// The first machine's clock, and the most by which that estimate can be off: half of the
    /// quickest round trip.
    pub(crate) fn first_clock(&self) -> Result<(Clock, u64)> {
        let mut best = (Clock::default(), 0);
        if self.me > 0 {
            let mut stream = connect(&self.hosts[0])?;
            best.1 = u64::MAX;
            for _ in 0..CLOCK_PROBES {
                let sent_us = now_us();
                let theirs_us = self.send(&mut stream, Round::Time, &[])?;
                let error_us = (now_us() - sent_us).div_ceil(2);
                if error_us < best.1 {
                    let offset_us = theirs_us as i64 - (sent_us + error_us) as i64;
                    best = (Clock { offset_us }, error_us);
                }
            }
        }
        Ok(best)
    }

    /// After the last round. A quicker machine's next run then waits for this one's, where it would
    /// have been refused, or had its first message swallowed.
    pub(crate) fn close(&mut self) {
        self.inbox.closed.store(true, Ordering::SeqCst);
        // Wakes the listener. If that fails, it ends with the process.
        self.listening.take().and_then(|address| TcpStream::connect(address).ok());
    }

    fn deliver(&self, to: usize, round: Round, message: &[u8], deadline: Instant) -> Result<()> {
        let host = &self.hosts[to];
        loop {
            match connect(host).and_then(|mut stream| self.send(&mut stream, round, message)) {
                Ok(_) => return Ok(()),
                Err(error)
                    if error.kind() == io::ErrorKind::InvalidInput || Instant::now() > deadline =>
                {
                    bail!(
                        "cannot reach {}:{} in the round {round:?}: {error}",
                        host.name,
                        host.port
                    )
                }
                Err(_) => thread::sleep(Duration::from_millis(200)),
            }
        }
    }

    /// Returns the receiver's time.
    fn send(&self, stream: &mut TcpStream, round: Round, message: &[u8]) -> io::Result<u64> {
        let header = [round as u64, self.me as u64, message.len() as u64, self.inbox.run_key];
        stream.write_all(header.map(u64::to_le_bytes).as_flattened())?;
        stream.write_all(message)?;
        if read_number(stream)? != self.inbox.run_key {
            let why = "it was started with another scenario, seed or list of hosts";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }
        read_number(stream)
    }

    fn receive(&self, from: usize, round: Round, deadline: Instant) -> Result<Vec<u8>> {
        let mut messages = self.inbox.messages.lock().expect("no holder panics");
        loop {
            if let Some(message) = messages.remove(&(round as u64, from as u64)) {
                return Ok(message);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            ensure!(!left.is_zero(), "{} never reached the round {round:?}", self.hosts[from].name);
            messages = self.inbox.arrival.wait_timeout(messages, left).expect("as above").0;
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.close();
    }
}

impl Inbox {
    fn accept(self: &Arc<Self>, listener: &TcpListener) {
        let open = |_: &TcpStream| !self.closed.load(Ordering::SeqCst);
        for stream in listener.incoming().flatten().take_while(open) {
            let inbox = Arc::clone(self);
            // A sender whose connection fails sends again.
            thread::spawn(move || inbox.serve(stream).ok());
        }
    }

    fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        prepare(&stream)?;
        loop {
            let mut header = [0; 4];
            for number in &mut header {
                *number = read_number(&mut stream)?;
            }
            let [round, from, length, run_key] = header;
            let known = (Round::Time as u64..=Round::History as u64).contains(&round);
            let fits = known && from < self.machines && length <= MESSAGE_BYTES_MAX;
            let mut message = Vec::new();
            let welcome = fits && run_key == self.run_key;
            if welcome && (&stream).take(length).read_to_end(&mut message)? as u64 != length {
                return Ok(());
            }
            // The receipt goes first: once the message is in, this process may be gone.
            stream.write_all([self.run_key, now_us()].map(u64::to_le_bytes).as_flattened())?;
            if !welcome {
                return Ok(());
            }
            self.messages.lock().expect("no holder panics").insert((round, from), message);
            self.arrival.notify_all();
        }
    }
}

/// On every interface, unless the host is given as a loopback address.
fn listen(host: &Host) -> io::Result<TcpListener> {
    let loopback = host.name.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
    TcpListener::bind((if loopback { host.name.as_str() } else { "0.0.0.0" }, host.port))
}

fn connect(host: &Host) -> io::Result<TcpStream> {
    let address = (host.name.as_str(), host.port).to_socket_addrs()?.find(SocketAddr::is_ipv4);
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let stream = TcpStream::connect_timeout(&address, SOCKET_PATIENCE)?;
    prepare(&stream)?;
    Ok(stream)
}

fn prepare(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(SOCKET_PATIENCE))?;
    stream.set_write_timeout(Some(SOCKET_PATIENCE))
}

fn read_number(source: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    source.read_exact(&mut bytes)?;
    Ok(u64::from_le_bytes(bytes))
}

#[cfg(test)]
mod tests {
    use edgeward_topology::NodeId;

    use super::*;

    fn machines(run_keys: &[u64]) -> Vec<Exchange> {
        let address = edgeward_local::loopback_addresses();
        let host = |index| address(NodeId(index as u16)).0.parse().unwrap();
        let hosts: Vec<_> = (0..run_keys.len()).map(host).collect();
        (0..).zip(run_keys).map(|(me, &key)| Exchange::open(&hosts, me, key).unwrap()).collect()
    }

    #[test]
    fn each_machine_gets_its_own_message_from_every_other() {
        thread::scope(|scope| {
            for machine in machines(&[7, 7, 7]) {
                scope.spawn(move || {
                    let (clock, error_us) = machine.first_clock().unwrap();
                    assert!(clock.offset_us.unsigned_abs() <= error_us + 1);
                    assert_eq!(machine.max(Round::Filled, machine.me as u64).unwrap(), 2);
                    let got = machine.swap(Round::History, |to| Ok(vec![to as u8; 1 << 20]));
                    assert!(got.unwrap() == vec![vec![machine.me as u8; 1 << 20]; 2]);
                });
            }
        });
    }

    #[test]
    fn a_machine_of_another_run_is_refused() {
        let error = machines(&[7, 8])[0].swap(Round::Present, |_| Ok(Vec::new())).unwrap_err();
        assert!(error.to_string().contains("another scenario"), "{error}");
    }
}
