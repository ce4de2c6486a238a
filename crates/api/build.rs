//! Generates messages and stubs from the `.proto`, with no need for `protoc`.

use std::error::Error;
use std::path::PathBuf;
use std::{env, fs};

use prost::Message;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=../../proto");
    let files = ["edgeward", "cluster", "console"].map(|name| format!("edgeward/v1/{name}.proto"));
    let descriptors = protox::compile(files, ["../../proto"])?;
    let out = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out.join("descriptors.bin"), descriptors.encode_to_vec())?;

    let mut config = prost_build::Config::new();
    config.bytes(["."]).enable_type_names();
    // Replies are moved about by the million, and these are their large and rare forms.
    config.boxed(".edgeward.v1.Reply.response.location");
    config.boxed(".edgeward.v1.Reply.response.issued");
    let generator = || tonic_prost_build::configure().build_transport(false);
    generator().build_server(false).compile_fds_with_config(descriptors.clone(), config)?;

    // Servers get a pass of their own, because their codec must distrust what it reads.
    fs::create_dir_all(out.join("servers"))?;
    generator()
        .build_client(false)
        .codec_path("crate::codec::WaryCodec")
        .extern_path(".edgeward.v1", "crate")
        .out_dir(out.join("servers"))
        .compile_fds(descriptors)?;
    Ok(())
}
