//! Measures how far an injected one-way delay is from what was asked, beside tokio's own timer.

use std::time::Duration;

use edgeward_link::{Rules, Shaper, now_us, tune};
use edgeward_topology::{NodeId, SiteId, Topology, TopologyFile};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const SAMPLES: usize = 1000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let topology = Topology::new(TopologyFile::grid([2, 1, 1], |_, _| 40, |_| Default::default()))?;
    let shaper = Shaper::new(topology, Rules::default());
    let (near, far) = pair().await?;
    measure("no delay", near, far, 0, false).await?;
    for (node, delay_us) in [(0, 1000), (1, 20_000)] {
        let (near, far) = pair().await?;
        measure("shaper", shaper.wrap(near, SiteId(0), NodeId(node))?, far, delay_us, false)
            .await?;
    }
    let (near, far) = pair().await?;
    Ok(measure("tokio sleep", near, far, 1000, true).await?)
}

async fn pair() -> std::io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let near = TcpStream::connect(listener.local_addr()?).await?;
    if !tune(&near)? {
        println!("(this kernel cannot shorten TCP's timers)");
    }
    Ok((near, listener.accept().await?.0))
}

async fn measure(
    name: &str,
    mut near: impl AsyncWrite + Unpin,
    mut far: TcpStream,
    delay_us: u64,
    sleeps: bool,
) -> std::io::Result<()> {
    let mut errors_us = Vec::new();
    for _ in 0..SAMPLES {
        // Starting where the last one ended would always start just after a tick.
        std::thread::sleep(Duration::from_micros(rand::random_range(0..1000)));
        let start_us = now_us();
        if sleeps {
            tokio::time::sleep(Duration::from_micros(delay_us)).await;
        }
        near.write_u8(0).await?;
        far.read_u8().await?;
        errors_us.push((now_us() - start_us) as i64 - delay_us as i64);
    }
    errors_us.sort_unstable();
    let [low, median, high] = [1, 50, 99].map(|percent| errors_us[SAMPLES * percent / 100]);
    println!("{name:<12} {delay_us:>6} µs asked; error p1 {low}, p50 {median}, p99 {high} µs");
    Ok(())
}
