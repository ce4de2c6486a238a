//! NATS JetStream as a key-value store: streams of three replicas that keep one value a key, sync before they
//! answer, and know each request by its ID. Every put goes to its stream's leader.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use super::{Addresses, Client, MEMBERS, START_PATIENCE, Way};

pub(super) const WAYS: [Streams; 2] = [Streams(3), Streams(48)];

/// How many streams share the keys. The members lead them in turn.
#[derive(Clone, Copy)]
pub(super) struct Streams(u32);

/// A connection to each member.
pub(super) struct Connections(Streams, Vec<Connection>);

/// The load's limit on outstanding puts bounds its queue.
struct Connection(UnboundedSender<Event>);

enum Event {
    /// Its subject, its body, and where its reply goes.
    Request(String, Bytes, oneshot::Sender<Vec<u8>>),
    /// To the request with this number.
    Reply(u64, Vec<u8>),
    Ping,
}

impl std::fmt::Display for Streams {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "with {} streams", self.0)
    }
}

impl Way for Streams {
    const NAME: &str = "nats";
    const PROGRAM: &str = "nats-server";
    const OUTSTANDING_MAX: usize = 8000;
    type Client = Connections;

    fn arguments(self, index: u16, addresses: &[Addresses], folder: &Path) -> Result<Vec<String>> {
        let (name, own) = (format!("m{index}"), &addresses[usize::from(index)]);
        let routes = Vec::from_iter(addresses.iter().map(|it| format!("nats://{}", it.peer)));
        let settings = json!({
            "server_name": name,
            "listen": own.client,
            "jetstream": { "store_dir": name, "sync_interval": "always" },
            "cluster": { "name": "lab", "listen": own.peer, "routes": routes },
        });
        std::fs::write(folder.join(format!("{name}.conf")), format!("{settings:#}"))?;
        Ok(vec![format!("--config={name}.conf")])
    }

    async fn prepare(self, addresses: &[Addresses]) -> Result<Vec<String>> {
        for stream in 0..self.0 {
            let place = || tokio::time::timeout(START_PATIENCE / 60, place(stream, &addresses[0]));
            while !matches!(place().await, Ok(Ok(()))) {
                tokio::time::sleep(START_PATIENCE / 300).await;
            }
        }
        Ok(addresses.iter().map(|it| it.client.clone()).collect())
    }

    async fn connect(self, targets: &[String], _: usize) -> Result<Connections> {
        let all = futures_util::future::try_join_all(targets.iter().map(|it| Connection::open(it)));
        Ok(Connections(self, all.await?))
    }
}

/// Takes one step toward having the stream led by its member, and fails unless it is.
async fn place(stream: u32, via: &Addresses) -> Result<()> {
    let connection = Connection::open(&via.client).await?;
    let ask = async |what: &str, body: Value| {
        let subject = format!("$JS.API.STREAM.{what}.s{stream}");
        let reply = connection.request(subject, body.to_string().into()).await?;
        anyhow::Ok(serde_json::from_slice::<Value>(&reply)?)
    };
    let settings = json!({
        "name": format!("s{stream}"),
        "subjects": [format!("s{stream}.*")],
        "storage": "file",
        "num_replicas": MEMBERS,
        "max_msgs_per_subject": 1,
    });
    let wanted = format!("m{}", stream % u32::from(MEMBERS));
    let is_placed = ask("CREATE", settings).await?["cluster"]["leader"] == wanted;
    if !is_placed {
        ask("LEADER.STEPDOWN", json!({ "placement": { "preferred": wanted } })).await?;
    }
    is_placed.then_some(()).context("it is led elsewhere")
}

impl Client for Connections {
    fn put(&self, key: u32, value: Bytes) -> impl Future<Output = Result<()>> + Send + 'static {
        let stream = key % self.0.0;
        let leader = &self.1[stream as usize % self.1.len()];
        let reply = leader.request(format!("s{stream}.{key}"), value);
        async {
            let reply = String::from_utf8(reply.await?)?;
            ensure!(reply.contains("\"seq\"") && !reply.contains("\"error\""), "{reply}");
            Ok(())
        }
    }
}

impl Connection {
    /// Its tasks end with the runtime. If one fails, so do its requests.
    async fn open(address: &str) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let ((reader, mut writer), (sender, mut queue)) =
            (socket.into_split(), unbounded_channel());
        tokio::spawn(read(BufReader::new(reader), sender.clone()));
        tokio::spawn(async move {
            let inbox = format!("_INBOX.{:x}", rand::random::<u64>());
            let hello = json!({ "verbose": false, "headers": true });
            let mut bytes = format!("CONNECT {hello}\r\nSUB {inbox}.* 1\r\n").into_bytes();
            let (mut events, mut waiting, mut number) = (Vec::new(), HashMap::new(), 0_u64);
            while queue.recv_many(&mut events, usize::MAX).await > 0 {
                for event in events.drain(..) {
                    match event {
                        Event::Request(subject, body, reply) => {
                            number += 1;
                            waiting.insert(number, reply);
                            publish(&subject, &format!("{inbox}.{number}"), &body, &mut bytes);
                        }
                        Event::Reply(to, body) => _ = waiting.remove(&to).map(|it| it.send(body)),
                        Event::Ping => bytes.extend(b"PONG\r\n"),
                    }
                }
                writer.write_all(&std::mem::take(&mut bytes)).await?;
            }
            anyhow::Ok(())
        });
        Ok(Self(sender))
    }

    fn request(&self, subject: String, body: Bytes) -> oneshot::Receiver<Vec<u8>> {
        let (reply, answer) = oneshot::channel();
        self.0.send(Event::Request(subject, body, reply)).ok();
        answer
    }
}

/// The subject of the reply is also the request's ID.
fn publish(subject: &str, reply_to: &str, body: &[u8], bytes: &mut Vec<u8>) {
    let header = format!("NATS/1.0\r\nNats-Msg-Id: {reply_to}\r\n\r\n");
    let (length, total) = (header.len(), header.len() + body.len());
    let start = format!("HPUB {subject} {reply_to} {length} {total}\r\n{header}");
    bytes.extend([start.as_bytes(), body, b"\r\n"].concat());
}

async fn read(mut reader: BufReader<OwnedReadHalf>, events: UnboundedSender<Event>) -> Result<()> {
    let mut line = String::new();
    while reader.read_line(&mut line).await? > 0 {
        match line.split_ascii_whitespace().collect::<Vec<_>>()[..] {
            ["MSG" | "HMSG", subject, .., length] => {
                let mut body = vec![0; length.parse::<usize>()? + "\r\n".len()];
                reader.read_exact(&mut body).await?;
                let number = subject.rsplit('.').next().unwrap_or_default().parse()?;
                events.send(Event::Reply(number, body))?;
            }
            ["PING"] => events.send(Event::Ping)?,
            _ => {}
        }
        line.clear();
    }
    Ok(())
}
