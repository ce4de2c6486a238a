//! Connects to an S3-compatible store, and decides how long a request may take and when it is repeated.
//!
//! The library's own retries are off. They miss some errors that S3 says to retry, and its timeouts
//! cannot tell a large upload from a stalled one. Every request that a backup makes can be repeated.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use backon::{ExponentialBuilder, Retryable};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::{ClientOptions, RetryConfig, RetryError};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

/// For how long a request is repeated.
const PATIENCE: Duration = Duration::from_secs(300);
/// The same, if no request has ever worked: the address is then probably wrong.
const FIRST_PATIENCE: Duration = Duration::from_secs(8);
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// For how long a store may say nothing.
const SILENCE: Duration = Duration::from_secs(20);
/// An upload is at first given the time that it takes at this rate.
const UPLOAD_BYTES_PER_SECOND: usize = 1 << 20;
const MOST_SLACK: u32 = 64;
/// Errors that pass, although their status blames the request.
const PASSING_CODES: [&str; 8] = [
    "BadDigest",
    "IncompleteBody",
    "KMS.Throttling",
    "RequestTimeout",
    "SlowDown",
    "Throttling",
    "TooManyRequests",
    "XAmzContentSHA256Mismatch",
];
/// With any of these, the library has credentials that the user chose.
const CREDENTIALS: [&str; 4] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
];

/// Sends nothing yet.
pub(super) fn open(bucket: &str, mut variables: BTreeMap<String, String>) -> Result<AmazonS3> {
    variables.retain(|name, value| name.starts_with("AWS_") && !value.trim().is_empty());
    check(&variables)?;
    // It fails only if there is one already.
    #[allow(deprecated, reason = "the HTTP client takes no provider of its own")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut builder = AmazonS3Builder::new()
        .with_client_options(ClientOptions::new().with_timeout_disabled())
        .with_http_connector(super::listing::Connector)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        // Files are deleted one by one anyway, and some stores lack that call.
        .with_disable_bulk_delete(true);
    for (name, value) in &variables {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value.trim());
        }
    }
    Ok(builder.with_bucket_name(bucket).build()?)
}

pub(super) fn check(variables: &BTreeMap<String, String>) -> Result<()> {
    let is_set = |name: &str| variables.contains_key(name);
    if is_set("AWS_PROFILE") && !CREDENTIALS.into_iter().any(is_set) {
        bail!(
            "AWS_PROFILE is set, but profiles are not read: set AWS_ACCESS_KEY_ID and \
             AWS_SECRET_ACCESS_KEY, or unset it to use this machine's role"
        );
    }
    // Left to the HTTP client, this mistake is reported as a bare "builder error".
    let mut endpoints = variables.iter().filter(|(name, _)| name.starts_with("AWS_ENDPOINT"));
    if let Some((_, endpoint)) = endpoints.find(|(_, it)| it.trim().starts_with("http://"))
        && variables.get("AWS_ALLOW_HTTP").is_none_or(|it| it.trim() == "false")
    {
        bail!("{endpoint} is not encrypted: use https, or set AWS_ALLOW_HTTP=true");
    }
    Ok(())
}

/// What has been learned of the way to one store.
pub(super) struct Link {
    has_worked: AtomicBool,
    /// How many times longer than usual an upload may take. A slow link raises it.
    slack: AtomicU32,
    silence: Duration,
}

impl Default for Link {
    fn default() -> Self {
        Self::allowing(SILENCE)
    }
}

impl Link {
    pub(super) fn allowing(silence: Duration) -> Self {
        Self { has_worked: false.into(), slack: 1.into(), silence }
    }

    pub(super) async fn persist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let pauses = ExponentialBuilder::new().with_min_delay(PAUSES.0).with_max_delay(PAUSES.1);
        let (began, attempts) =
            (Instant::now(), (|| attempt()).retry(pauses.with_jitter().without_max_times()));
        let result =
            attempts.sleep(sleep).when(|error| began.elapsed() < self.patience(error)).await;
        result.inspect(|_| self.has_worked.store(true, Relaxed))
    }

    /// Waits for an answer, or for the next part of one.
    pub(super) async fn hear<T>(&self, answer: impl Future<Output = T>) -> Result<T> {
        timeout(self.silence, answer).await.context("the store does not answer")
    }

    /// Waits for a request whose progress cannot be seen, and that sends so many bytes.
    pub(super) async fn send<T>(&self, bytes: usize, answer: impl Future<Output = T>) -> Result<T> {
        let usual = self.silence + Duration::from_secs((bytes / UPLOAD_BYTES_PER_SECOND) as u64);
        let (slack, began) = (self.slack.load(Relaxed), Instant::now());
        let answer = timeout(usual * slack, answer).await;
        // Twice what this one took, so an upload that ran out of time gets twice as long.
        let needed = (2.0 * began.elapsed().div_duration_f64(usual)) as u32;
        self.slack.store(needed.max(slack / 2).clamp(1, MOST_SLACK), Relaxed);
        answer.context("the store does not finish the request")
    }

    fn patience(&self, error: &anyhow::Error) -> Duration {
        let refusal = error.chain().find_map(|it| it.downcast_ref::<RetryError>());
        if let Some((status, body)) =
            refusal.and_then(|it| Some((it.status()?, it.body().unwrap_or(""))))
        {
            let passes = matches!(status.as_u16(), 408 | 409 | 429 | 499 | 500 | 502..)
                || PASSING_CODES.iter().any(|code| body.contains(&format!("<Code>{code}")));
            return if passes { PATIENCE } else { Duration::ZERO };
        }
        match error.chain().find_map(|it| it.downcast_ref::<HttpError>()).map(HttpError::kind) {
            Some(HttpErrorKind::Connect | HttpErrorKind::Timeout | HttpErrorKind::Decode)
                if !self.has_worked.load(Relaxed) =>
            {
                FIRST_PATIENCE
            }
            Some(HttpErrorKind::InvalidRequest) => Duration::ZERO,
            None if !error.is::<Elapsed>() => Duration::ZERO,
            _ => PATIENCE,
        }
    }
}
