//! How a node judges the dates of its own certificate and its peers'.
//!
//! **The rule: among nodes a certificate's beginning keeps nobody out, and it has ended only once both the cluster's
//! time and the host's clock say so.** Either may be wrong, and a node must reach its peers to learn which. A beginning
//! guards nothing, since a [successor](crate::successors) is sealed until it is due.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// The cluster's time as it was last set. Until then, the host's.
#[derive(Clone, Debug, Default)]
pub(crate) struct Calendar(Arc<AtomicU64>);

impl Calendar {
    pub(crate) fn set(&self, unix_ms: u64) {
        self.0.store(unix_ms, Relaxed);
    }

    pub(crate) fn since_1970(&self) -> Duration {
        match self.0.load(Relaxed) {
            0 => hosts_time(),
            unix_ms => Duration::from_millis(unix_ms),
        }
    }

    /// The earlier of the two times, or the moment at which all of the chain has begun if that is later.
    pub(crate) fn time_for(
        &self,
        own: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
    ) -> UnixTime {
        let beginnings = [own].into_iter().chain(rest).filter_map(|it| {
            let (_, parsed) = x509_parser::parse_x509_certificate(it).ok()?;
            parsed.validity().not_before.timestamp().try_into().ok().map(Duration::from_secs)
        });
        UnixTime::since_unix_epoch(
            beginnings.fold(self.since_1970().min(hosts_time()), Duration::max),
        )
    }
}

fn hosts_time() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A verifier that does all that another does, but at [`Calendar::time_for`].
#[derive(Debug)]
pub(crate) struct Dated<V: ?Sized>(Arc<V>, Calendar);

impl<V: ?Sized> Dated<V> {
    pub(crate) fn new(verifier: Arc<V>, calendar: &Calendar) -> Arc<Self> {
        Arc::new(Self(verifier, calendar.clone()))
    }
}

/// Both of rustls's traits have these.
macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signed)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for Dated<V> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.0.verify_server_cert(own, rest, name, ocsp, self.1.time_for(own, rest))
    }

    delegate_signatures!();
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for Dated<V> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer<'_>,
        rest: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.0.verify_client_cert(own, rest, self.1.time_for(own, rest))
    }

    delegate_signatures!();
}
