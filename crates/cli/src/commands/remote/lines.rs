//! `edgeward export` and `edgeward import`.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use edgeward_backup::{Copied, Names};
use edgeward_client::text;
use serde_json::json;
use tempfile::NamedTempFile;

use super::output::{Closed, Output};
use super::pacing::Pacing;
use super::transfers::warn_of_transfers;
use super::{Run, bytes, progress};
use crate::connection::Options;

#[derive(clap::Args)]
pub(crate) struct Export {
    keyspace: String,
    /// Only partitions whose names begin with this
    #[arg(long)]
    prefix: Option<OsString>,
    /// Only this partition. It may be given several times
    #[arg(long, value_name = "NAME", conflicts_with = "prefix")]
    partition: Vec<OsString>,
    /// The file to write, which appears once it is complete [default: standard output]
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    #[command(flatten)]
    pacing: Pacing,
}

#[derive(clap::Args)]
pub(crate) struct Import {
    /// It must exist
    keyspace: String,
    /// JSON lines, as `edgeward export` writes them [default: standard input]
    file: Option<PathBuf>,
    /// Go on although the input has only one end of some transfers
    #[arg(long)]
    accept_loss: bool,
    #[command(flatten)]
    pacing: Pacing,
}

impl Run for Export {
    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let Self { keyspace, prefix, partition, to, pacing } = self;
        let admin = pacing.connect(options).await?;
        let names = match partition.is_empty() {
            true => Names::Beginning(bytes(prefix.unwrap_or_default())),
            false => Names::Exactly(partition.into_iter().map(bytes).collect()),
        };
        let Some(path) = to else {
            let mut out = BufWriter::new(io::stdout());
            let is_closed = |error: &anyhow::Error| {
                error
                    .downcast_ref::<io::Error>()
                    .is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
            };
            return match edgeward_backup::export(&admin, &keyspace, names, &mut out).await {
                Err(error) if is_closed(&error) => Err(Closed.into()),
                exported => exported.map(|_| true),
            };
        };
        let folder = path.parent().filter(|it| *it != Path::new("")).unwrap_or(Path::new("."));
        let cannot_write = || format!("cannot write {}", path.display());
        let file = NamedTempFile::new_in(folder).with_context(cannot_write)?;
        let copied =
            edgeward_backup::export(&admin, &keyspace, names, &mut BufWriter::new(&file)).await?;
        drop(admin);
        file.as_file().sync_all().with_context(cannot_write)?;
        file.persist(&path).with_context(cannot_write)?;
        options.footprint.add();
        report("Exported", &copied, output)
    }
}

impl Run for Import {
    const CAN_BE_PARTLY_DONE: bool = true;

    async fn run(self, options: &Options, output: &mut Output) -> Result<bool> {
        let (input, size): (Box<dyn Read>, _) = match &self.file {
            None => (Box::new(io::stdin()), None),
            Some(path) => {
                let (file, size) = open_checked(path, &self)
                    .with_context(|| format!("cannot import {}", path.display()))?;
                (Box::new(file), size)
            }
        };
        let admin = self.pacing.connect_quietly(options).await?;
        let input = BufReader::new(text::reader(progress::bytes(size).wrap_read(input)));
        let copied = edgeward_backup::import(&admin, &self.keyspace, input, self.accept_loss).await;
        report(
            "Imported",
            &copied.context("the import is unfinished, and can be run again")?,
            output,
        )
    }
}

/// A plain file is read twice, so that a mistake near its end is found before anything is written.
fn open_checked(path: &Path, import: &Import) -> Result<(File, Option<u64>)> {
    let mut file = File::open(path)?;
    let size = Some(file.metadata()?).filter(|it| it.is_file()).map(|it| it.len());
    if size.is_some() {
        let input = BufReader::new(text::reader(&file));
        edgeward_backup::check_import(input, import.accept_loss)?;
        file.rewind()?;
    }
    Ok((file, size))
}

fn report(verb: &str, copied: &Copied, output: &mut Output) -> Result<bool> {
    match copied {
        _ if output.is_json => output.line(json!(copied))?,
        Copied { keys, expired: 0, .. } => output.line(format!("{verb} {keys} keys."))?,
        Copied { keys, expired, .. } => {
            output.line(format!("{verb} {keys} keys, and left out {expired} that had expired."))?;
        }
    }
    warn_of_transfers(&copied.stray_transfers);
    for name in &copied.left_out {
        eprintln!(
            "warning: {name} is left out. It has finished here, or else it is an issued name that only \
             an admin can copy, from an export of another keyspace"
        );
    }
    Ok(copied.left_out.is_empty() && copied.unpinned.is_empty())
}
