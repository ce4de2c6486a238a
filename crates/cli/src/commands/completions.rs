//! `edgeward completions`.

use std::io::Write;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The shell to complete for
    shell: clap_complete::Shell,
}

pub(crate) fn run(args: &Args, mut command: clap::Command) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut command, "edgeward", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}
