//! Sifts a bucket's listings before the library reads them.
//!
//! It fails a whole listing on one name that S3 allows and it does not, and takes an error that comes with the status 200 for an empty listing.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::path::Path;
use quick_xml::Reader;
use quick_xml::events::Event;
use serde::Deserialize;

#[derive(Debug)]
pub(super) struct Connector;

#[derive(Debug)]
struct Sifter(HttpClient);

/// A file or a folder.
#[derive(Deserialize)]
struct Entry {
    #[serde(rename = "Key", alias = "Prefix")]
    name: String,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        ReqwestConnector::default().connect(options).map(|it| HttpClient::new(Sifter(it)))
    }
}

#[async_trait]
impl HttpService for Sifter {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.contains("list-type=2"));
        let response = self.0.execute(request).await?;
        if !is_listing || !response.status().is_success() {
            return Ok(response);
        }
        let (head, body) = response.into_parts();
        let broken = || {
            HttpError::new(
                HttpErrorKind::Decode,
                std::io::Error::other("the answer is no whole listing"),
            )
        };
        let sifted = sift(&body.bytes().await?).ok_or_else(broken)?;
        Ok(HttpResponse::from_parts(head, sifted.into()))
    }
}

/// `None` unless it is a whole listing.
fn sift(listing: &[u8]) -> Option<Vec<u8>> {
    let (mut reader, mut kept, mut depth) = (Reader::from_reader(listing), Vec::new(), 0);
    loop {
        let (start, event) = (reader.buffer_position() as usize, reader.read_event().ok()?);
        let name = match &event {
            Event::Start(tag) | Event::Empty(tag) => Some(tag.local_name().into_inner()),
            Event::Eof => return None,
            _ => None,
        };
        if depth == 0 && name.is_some_and(|it| !it.starts_with("List")) {
            return None;
        }
        let is_entry = matches!(name, Some("Contents" | "CommonPrefixes"));
        match &event {
            Event::Start(tag) if is_entry => _ = reader.read_to_end(tag.name()).ok()?,
            Event::Start(_) => depth += 1,
            Event::End(_) => depth -= 1,
            _ => {}
        }
        let text = &listing[start..reader.buffer_position() as usize];
        let is_odd = |it: Entry| Path::parse(it.name).is_err();
        if !(is_entry && quick_xml::de::from_reader(text).is_ok_and(is_odd)) {
            kept.extend_from_slice(text);
        }
        if depth == 0 && matches!(event, Event::End(_) | Event::Empty(_)) {
            return Some(kept);
        }
    }
}
