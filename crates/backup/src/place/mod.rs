//! Where backups are kept: a folder, or a prefix in an S3-compatible bucket.

mod bucket;
mod listing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::{env, fmt, fs};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{Error, ListResult, ObjectStore, ObjectStoreExt};

use self::bucket::Link;

/// A folder, or what stands for one in a bucket.
#[derive(Clone)]
pub struct Place {
    store: Arc<dyn ObjectStore>,
    /// A folder has none: it is waited for without limit, and asked only once.
    bucket: Option<Arc<Bucket>>,
    path: Path,
    name: String,
}

struct Bucket {
    store: AmazonS3,
    link: Link,
}

impl Place {
    /// Takes a path, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables. Touches nothing.
    pub fn open(location: &str) -> Result<Self> {
        let name = location.trim_end_matches('/').to_owned();
        if let Some(rest) = name.strip_prefix("s3://") {
            let text =
                env::vars_os().map(|(name, it)| name.into_string().ok().zip(it.into_string().ok()));
            return Self::in_bucket(rest, text.flatten().collect(), Link::default());
        }
        if location.contains("://") {
            bail!("{location} is neither a folder nor s3://BUCKET/PREFIX");
        }
        let path = Path::from_absolute_path(resolve(&std::path::absolute(location)?))?;
        let store = Arc::new(LocalFileSystem::new().with_fsync(true).with_automatic_cleanup(true));
        Ok(Self { store, bucket: None, path, name })
    }

    /// For a backup that is to leave no trace. It cannot be listed.
    pub(crate) fn in_memory() -> Self {
        Self {
            store: Arc::new(InMemory::new()),
            bucket: None,
            path: Path::default(),
            name: "(memory)".into(),
        }
    }

    fn in_bucket(location: &str, variables: BTreeMap<String, String>, link: Link) -> Result<Self> {
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        let store = bucket::open(name, variables)?;
        let (bucket, store) = (Some(Bucket { store: store.clone(), link }.into()), Arc::new(store));
        Ok(Self { store, bucket, path: Path::parse(prefix)?, name: format!("s3://{location}") })
    }

    /// The places directly inside, in order of name.
    pub async fn children(&self) -> Result<Vec<Self>> {
        let prefixes = |it: ListResult| {
            it.common_prefixes.iter().filter_map(Path::filename).map(str::to_owned).collect()
        };
        let names =
            if self.bucket.is_some() { self.list().await.map(prefixes) } else { self.folders() };
        let mut names = names.with_context(|| format!("cannot list {self}"))?;
        names.sort();
        names.dedup();
        Ok(names.iter().map(|name| self.child(name)).collect())
    }

    /// The library's listing fails as a whole on one odd name, or one link that cannot be followed.
    fn folders(&self) -> Result<Vec<String>> {
        let entries = match fs::read_dir(format!("/{}", self.path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<Result<Vec<_>, _>>()?,
        };
        let folders = entries.into_iter().filter(|it| it.path().is_dir());
        Ok(folders.filter_map(|it| it.file_name().into_string().ok()).collect())
    }

    /// Each page of a bucket's listing is timed and repeated by itself.
    async fn list(&self) -> Result<ListResult> {
        let Some(bucket) = &self.bucket else {
            return Ok(self.store.list_with_delimiter(Some(&self.path)).await?);
        };
        let prefix = (!self.path.is_root()).then(|| format!("{}/", self.path));
        let page = async |page_token: Option<String>| {
            let delimiter = Some("/".into());
            let options = PaginatedListOptions { delimiter, page_token, ..Default::default() };
            let list =
                async || bucket.store.list_paginated(prefix.as_deref(), options.clone()).await;
            self.ask(0, list).await
        };
        let mut all = page(None).await?;
        while let Some(token) = all.page_token.filter(|it| !it.is_empty()) {
            let next = page(Some(token)).await?;
            all.result.common_prefixes.extend(next.result.common_prefixes);
            all.result.objects.extend(next.result.objects);
            all.page_token = next.page_token;
        }
        Ok(all.result)
    }

    /// Makes a request that sends so many bytes.
    async fn ask<T>(&self, bytes: usize, request: impl AsyncFn() -> Result<T, Error>) -> Result<T> {
        let Some(Bucket { link, .. }) = self.bucket.as_deref() else { return Ok(request().await?) };
        link.persist(async || Ok(link.send(bytes, request()).await??)).await
    }

    /// The places in the same folder, this one among them.
    pub(crate) async fn siblings(&self) -> Result<Vec<Self>> {
        let Some(parent) = self.parent() else { return Ok(Vec::new()) };
        parent.children().await
    }

    pub(crate) fn parent(&self) -> Option<Self> {
        let name = match self.name.strip_suffix(&format!("/{}", self.file_name())) {
            Some(folder) => folder.into(),
            None => format!("{self}/.."),
        };
        Some(Self { path: self.path.parent()?, name, ..self.clone() })
    }

    /// The names of the files directly inside, in order.
    pub(crate) async fn files(&self) -> Result<Vec<String>> {
        let files = self.list().await.with_context(|| format!("cannot list {self}"))?.objects;
        let mut names =
            Vec::from_iter(files.iter().filter_map(|it| it.location.filename()).map(String::from));
        names.sort();
        Ok(names)
    }

    /// The last part of its path.
    pub(crate) fn file_name(&self) -> &str {
        self.path.filename().unwrap_or_default()
    }

    /// Deletes the files directly inside, beginning with `first`.
    pub(crate) async fn clear(&self, first: &str) -> Result<()> {
        let clear = async {
            let mut files = self.list().await?.objects;
            files.sort_by_key(|file| file.location.filename() != Some(first));
            for file in files {
                self.ask(0, async || found(self.store.delete(&file.location).await)).await?;
            }
            anyhow::Ok(self.clear_unfinished()?)
        };
        clear.await.with_context(|| format!("cannot delete {self}"))
    }

    /// The library writes each file as `NAME#1` first, and its listings hide those that a killed writer has left.
    pub(crate) fn clear_unfinished(&self) -> std::io::Result<()> {
        if self.bucket.is_some() {
            return Ok(());
        }
        let folder = format!("/{}", self.path);
        let entries = match fs::read_dir(&folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?.collect::<Result<Vec<_>, _>>()?,
        };
        let is_unfinished = |it: &&fs::DirEntry| it.file_name().as_encoded_bytes().contains(&b'#');
        entries.iter().filter(is_unfinished).try_for_each(|it| fs::remove_file(it.path()))?;
        match fs::remove_dir(folder) {
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
            removed => removed,
        }
    }

    /// It may be gone already.
    pub(crate) async fn delete(&self, file: &str) -> Result<()> {
        let path = self.child(file).path;
        let deleted = self.ask(0, async || found(self.store.delete(&path).await)).await;
        deleted.map(drop).with_context(|| format!("cannot delete {self}/{file}"))
    }

    pub(crate) fn child(&self, name: &str) -> Self {
        let (path, name) = (self.path.clone().join(name), format!("{self}/{name}"));
        Self { path, name, ..self.clone() }
    }

    /// The file appears whole or not at all, and is durable on return.
    pub(crate) async fn write(&self, file: &str, bytes: Bytes) -> Result<()> {
        let path = self.child(file).path;
        let written =
            self.ask(bytes.len(), async || self.store.put(&path, bytes.clone().into()).await).await;
        written.map(drop).with_context(|| format!("cannot write {self}/{file}"))
    }

    pub(crate) async fn read(&self, file: &str) -> Result<Option<Bytes>> {
        let path = self.child(file).path;
        let download = async |link: &Link| {
            let Some(object) = found(link.hear(self.store.get(&path)).await?)? else {
                return Ok(None);
            };
            let (mut parts, mut bytes) = (object.into_stream(), Vec::new());
            while let Some(part) = link.hear(parts.try_next()).await?? {
                bytes.extend_from_slice(&part);
            }
            Ok(Some(bytes.into()))
        };
        let read = match self.bucket.as_deref() {
            Some(Bucket { link, .. }) => link.persist(async || download(link).await).await,
            None => found(async { self.store.get(&path).await?.bytes().await }.await)
                .map_err(Into::into),
        };
        read.with_context(|| format!("cannot read {self}/{file}"))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// `None` if the file is absent. A bucket that is absent is an error.
fn found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::NotFound { source, .. })
            if !source.to_string().contains("<Code>NoSuchBucket") =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// An object's path may not have `..` in it, and the folder may not exist yet.
fn resolve(path: &std::path::Path) -> std::path::PathBuf {
    match (path.canonicalize(), path.parent().zip(path.file_name())) {
        (Ok(real), _) => real,
        (Err(_), Some((parent, name))) => resolve(parent).join(name),
        (Err(_), None) => path.to_owned(),
    }
}
