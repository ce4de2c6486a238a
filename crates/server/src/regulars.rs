//! Knows a client that has shown a token before, by its address or its TLS ticket, without cryptography.
//!
//! **This decides only who waits less.** A mark that is forged or overheard lets nobody in.
//!
//! A ticket is issued before the token is shown, and so to strangers too. It therefore begins with
//! its connection's mark, which counts once that connection has shown a token, and for one return.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use rustls::server::ProducesTickets;

/// What comes before the mark, so that it can be found in a hello that has not been parsed.
const TAG: [u8; 8] = *b"edgeward";

tokio::task_local! {
    static MARK: u64;
}

pub(crate) struct Regulars {
    secret: RandomState,
    /// The newer marks, and the older. Those are dropped when the newer number `most`.
    marks: Mutex<[HashSet<u64>; 2]>,
    most: usize,
}

/// Puts the mark of the connection that is shaking hands before each ticket.
#[derive(Debug)]
pub(crate) struct MarkedTickets(pub(crate) Arc<dyn ProducesTickets>);

impl Regulars {
    pub(crate) fn new(most: usize) -> Self {
        Self { secret: RandomState::new(), marks: Mutex::default(), most }
    }

    /// Runs the handshake of the connection that has this number.
    pub(crate) async fn marking<T>(
        &self,
        connection: u64,
        handshake: impl Future<Output = T>,
    ) -> T {
        MARK.scope(self.secret.hash_one(connection), handshake).await
    }

    pub(crate) fn note_token(&self, connection: u64, address: IpAddr) {
        let mut marks = self.marks();
        if marks[0].len() >= self.most {
            marks[1] = std::mem::take(&mut marks[0]);
        }
        marks[0].extend([self.secret.hash_one(connection), self.secret.hash_one(address)]);
    }

    pub(crate) fn knows(&self, address: IpAddr) -> bool {
        let mark = self.secret.hash_one(address);
        self.marks().iter().any(|it| it.contains(&mark))
    }

    /// Whether a connection's first bytes have a mark that counts. It then counts no more.
    pub(crate) fn take_mark(&self, hello: &[u8]) -> bool {
        let mark = hello.windows(TAG.len() + 8).rev().find_map(|it| it.strip_prefix(&TAG));
        let mark = mark.and_then(|it| it.try_into().ok()).map(u64::from_le_bytes);
        mark.is_some_and(|mark| self.marks().iter_mut().any(|it| it.remove(&mark)))
    }

    fn marks(&self) -> MutexGuard<'_, [HashSet<u64>; 2]> {
        self.marks.lock().expect("no holder panics")
    }
}

impl ProducesTickets for MarkedTickets {
    fn enabled(&self) -> bool {
        self.0.enabled()
    }

    fn lifetime(&self) -> u32 {
        self.0.lifetime()
    }

    fn encrypt(&self, plain: &[u8]) -> Option<Vec<u8>> {
        let mark = MARK.try_with(|it| *it).unwrap_or_default();
        Some([&TAG, &mark.to_le_bytes(), &self.0.encrypt(plain)?[..]].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.0.decrypt(ticket.strip_prefix(&TAG)?.get(8..)?)
    }
}
