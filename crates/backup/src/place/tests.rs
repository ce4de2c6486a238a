//! A stand-in for S3 on loopback, which misbehaves as real stores do.

use std::sync::Mutex;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const SILENCE: Duration = Duration::from_secs(1);
const LISTING: &str = "<ListBucketResult><Contents><Key>a/b</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";

/// What the store does with one request.
#[derive(Clone, Debug)]
enum Act {
    Say(String),
    SayAndHang(String),
    SayLate(String),
}

fn answer(status: u16, body: &str) -> String {
    format!(
        "HTTP/1.1 {status} -\r\nConnection: close\r\nETag: \"1\"\r\nContent-Length: {}\r\n\
         Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n{body}",
        body.len()
    )
}

fn error(status: u16, code: &str) -> Act {
    Act::Say(answer(status, &format!("<Error><Code>{code}</Code></Error>")))
}

fn variables(endpoint: &str) -> BTreeMap<String, String> {
    let all = [
        ("AWS_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true\r"),
        ("AWS_ACCESS_KEY_ID", "trial"),
        ("AWS_SECRET_ACCESS_KEY", "trial"),
        ("AWS_REGION", " "),
    ];
    all.map(|(name, value)| (name.into(), value.into())).into()
}

async fn serve(stream: TcpStream, act: Act, seen: Arc<Mutex<Vec<String>>>) -> Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head).await? > 2 {}
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")).unwrap_or("0");
    stream.read_exact(&mut vec![0; length.parse()?]).await?;
    seen.lock().unwrap().push(head.split(' ').next().unwrap().into());
    let (Act::Say(text) | Act::SayAndHang(text) | Act::SayLate(text)) = &act;
    if matches!(act, Act::SayLate(_)) {
        tokio::time::sleep(SILENCE * 3 / 2).await;
    }
    stream.write_all(text.as_bytes()).await?;
    if matches!(act, Act::SayAndHang(_)) { std::future::pending().await } else { Ok(()) }
}

/// A store that plays `acts` over and over, and the methods that it has been sent.
async fn store(acts: Vec<Act>) -> Result<(Place, Arc<Mutex<Vec<String>>>)> {
    let (listener, seen) = (TcpListener::bind("127.0.0.1:0").await?, Arc::<Mutex<_>>::default());
    let variables = variables(&format!("http://{}", listener.local_addr()?));
    let (place, log) =
        (Place::in_bucket("vault/a", variables, Link::allowing(SILENCE))?, seen.clone());
    tokio::spawn(async move {
        for act in acts.into_iter().cycle() {
            tokio::spawn(serve(listener.accept().await.unwrap().0, act, log.clone()));
        }
    });
    Ok((place, seen))
}

#[tokio::test]
async fn every_kind_of_request_outlasts_every_passing_trouble() -> Result<()> {
    let good = answer(200, LISTING);
    let half = good[..good.len() - 9].to_owned();
    let troubles = [
        error(503, "SlowDown"),
        error(500, "InternalError"),
        error(502, ""),
        error(504, ""),
        error(429, ""),
        error(400, "RequestTimeout"),
        error(400, "IncompleteBody"),
        error(409, "OperationAborted"),
        error(409, ""),
        error(400, "TooManyRequests"),
        error(400, "KMS.ThrottlingException"),
        error(499, "ClientDisconnected"),
        Act::Say(String::new()),
        Act::SayAndHang(String::new()),
        Act::Say(half.clone()),
        Act::SayAndHang(half),
    ];
    let outlast = async |trouble: Act| {
        let place =
            async || store(vec![trouble.clone(), Act::Say(good.clone())]).await.map(|it| it.0);
        place().await?.write("b", "1".into()).await?;
        assert_eq!(place().await?.read("b").await?.unwrap(), LISTING, "{trouble:?}");
        place().await?.children().await?;
        place().await?.clear("b").await
    };
    futures_util::future::try_join_all(troubles.map(&outlast)).await.map(drop)
}

#[tokio::test]
async fn an_upload_that_is_slow_every_time_is_given_longer() -> Result<()> {
    store(vec![Act::SayLate(answer(200, ""))]).await?.0.write("b", "1".into()).await
}

#[tokio::test]
async fn a_refusal_is_reported_at_once() -> Result<()> {
    for (status, code) in [(403, "AccessDenied"), (404, "NoSuchBucket"), (501, "NotImplemented")] {
        let (place, seen) = store(vec![error(status, code)]).await?;
        let errors =
            [place.write("b", "1".into()).await.unwrap_err(), place.read("b").await.unwrap_err()];
        assert!(errors.iter().all(|it| format!("{it:#}").contains(code)), "{errors:?}");
        assert_eq!(*seen.lock().unwrap(), ["PUT", "GET"]);
    }
    Ok(())
}

#[tokio::test]
async fn deleting_needs_no_bulk_call_and_minds_no_file_that_has_gone() -> Result<()> {
    let (place, seen) =
        store(vec![Act::Say(answer(200, LISTING)), error(404, "NoSuchKey")]).await?;
    place.clear("b").await?;
    assert_eq!(*seen.lock().unwrap(), ["GET", "DELETE"]);
    Ok(())
}

#[test]
fn a_profile_is_not_ignored_in_silence() {
    let profile = [("AWS_PROFILE".into(), "games".into())].into();
    assert!(bucket::check(&profile).unwrap_err().to_string().contains("AWS_PROFILE"));
}

#[tokio::test]
async fn a_listing_that_is_cut_short_or_is_an_error_is_asked_for_again() -> Result<()> {
    let listing = "<ListBucketResult><CommonPrefixes><Prefix>a/b/</Prefix></CommonPrefixes></ListBucketResult>";
    for body in [&listing[..30], "", "<Error><Code>InternalError</Code></Error>"] {
        let (place, _) = store([body, listing].map(|it| Act::Say(answer(200, it))).into()).await?;
        assert_eq!(place.children().await?.len(), 1, "{body}");
    }
    let (empty, _) = store(vec![Act::Say(answer(200, "<ListBucketResult/>"))]).await?;
    assert!(empty.children().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_page_of_a_listing_that_fails_is_asked_for_alone() -> Result<()> {
    let page = |name, more| {
        let entry = format!("<CommonPrefixes><Prefix>a/{name}/</Prefix></CommonPrefixes>");
        Act::Say(answer(200, &format!("<ListBucketResult>{entry}{more}</ListBucketResult>")))
    };
    let more = "<NextContinuationToken>t</NextContinuationToken>";
    let busy = || error(503, "SlowDown");
    let acts = vec![page("b", more), busy(), page("c", more), busy(), page("d", "")];
    let children = store(acts).await?.0.children().await?;
    assert_eq!(Vec::from_iter(children.iter().map(Place::file_name)), ["b", "c", "d"]);
    Ok(())
}

#[tokio::test]
async fn names_that_no_backup_can_have_are_passed_over() -> Result<()> {
    let entry = |name| {
        format!(
            "<CommonPrefixes><Prefix>a/{name}/</Prefix></CommonPrefixes><Contents><Key>a/{name}/c</Key>\
             <Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let entries = ["", "b&amp;c", "..", "&#9;", "&#x1;", "d"].map(entry).concat();
    let listing = format!("<ListBucketResult><Prefix>a/</Prefix>{entries}</ListBucketResult>");
    let children = store(vec![Act::Say(answer(200, &listing))]).await?.0.children().await?;
    assert_eq!(Vec::from_iter(children.iter().map(Place::file_name)), ["b&c", "d"]);
    Ok(())
}
