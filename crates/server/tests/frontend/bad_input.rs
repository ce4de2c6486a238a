//! Each kind of bad input gets its own error, changes nothing, and harms nobody else.

use edgeward_api::{Fate, Keyspace, MAX_REQUEST_BYTES, Reason, RequestId};
use edgeward_client::Transaction;
use edgeward_store::limits::{MAX_KEY_BYTES, MAX_STEPS, MAX_VALUE_BYTES};
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Server, error_of, frame};

#[tokio::test]
async fn each_limit_has_its_own_error() {
    let client = Server::start().await.client().await;
    let (partition, id) = (client.partition("local", "p"), RequestId::generate());
    partition.put("text", vec![b'x'; MAX_VALUE_BYTES]).request_id(id).await.unwrap();
    let steps = |count| (0..count).fold(Transaction::new(), |all, _| all.delete("text"));
    let large = (0..5).fold(Transaction::new(), |all, _| all.put("k", vec![0; MAX_VALUE_BYTES]));
    for (write, reason) in [
        (client.partition("Local", "p").put("k", "v"), Reason::BadName),
        (client.partition("local", "").put("k", "v"), Reason::BadName),
        (client.partition("local", vec![0; 257]).put("k", "v"), Reason::BadName),
        (partition.put("", "v"), Reason::EmptyKey),
        (partition.put(vec![0; MAX_KEY_BYTES + 1], "v"), Reason::KeyTooLarge),
        (partition.put("k", vec![0; MAX_VALUE_BYTES + 1]), Reason::ValueTooLarge),
        (partition.put("k", vec![0; MAX_REQUEST_BYTES]), Reason::RequestTooLarge),
        (partition.transact(steps(MAX_STEPS + 1)), Reason::TooManySteps),
        (partition.transact(steps(100_000)), Reason::TooManySteps),
        (partition.transact(large), Reason::TransactionTooLarge),
        (partition.transact(Transaction::new().add("text", 1)), Reason::NotAnInteger),
        (partition.transact(Transaction::new().add("n", i64::MAX).add("n", 1)), Reason::Overflow),
        (partition.put("k", "v").request_id(id), Reason::RequestIdReused),
        (partition.put("k", "v").request_id(RequestId(u128::MAX)), Reason::RequestIdFromFuture),
    ] {
        assert_eq!(write.await.unwrap_err().reason(), reason);
    }
    let page = partition.scan("").await.unwrap();
    assert_eq!((page.version, page.items.len()), (1, 1));
}

#[tokio::test]
async fn bad_messages_are_refused_with_a_reason() {
    let server = Server::start().await;
    let (put, transact) = ("/edgeward.v1.Data/Put", "/edgeward.v1.Data/Transact");
    let many = format!(r#"{{"actions":[{}{{}}]}}"#, "{},".repeat(100_000));
    let target = r#""keyspace":"local","partition":"p""#;
    for (path, body, reason) in [
        (put, frame(&[0xff; 3]), Reason::Malformed),
        (put, frame(&[0; 20])[..10].to_vec(), Reason::Malformed),
        (put, vec![], Reason::Malformed),
        (put, vec![0, 0xff, 0xff, 0xff, 0xff], Reason::RequestTooLarge),
        (transact, frame(&[0x22, 0].repeat(1 << 20)), Reason::RequestTooLarge),
        ("/edgeward.v1.Data/Stream", frame(&[0xff; 3]), Reason::Malformed),
        ("/edgeward.v1.Data/Stream", vec![0, 0xff, 0xff, 0xff, 0xff], Reason::RequestTooLarge),
        ("/edgeward.v1.Data/Nothing", vec![], Reason::NoSuchRoute),
        ("/v1/nothing", vec![], Reason::NoSuchRoute),
        ("/v1/put", r#"{"key": "#.into(), Reason::Malformed),
        ("/v1/put", "[".repeat(10_000).into(), Reason::Malformed),
        ("/v1/put", vec![b' '; MAX_REQUEST_BYTES + 1], Reason::RequestTooLarge),
        ("/v1/transact", many.into(), Reason::RequestTooLarge),
        (
            "/v1/transact",
            format!(r#"{{{target},"conditions":[{{"key":"k"}}]}}"#).into(),
            Reason::Malformed,
        ),
        (
            "/v1/delete",
            format!(r#"{{{target},"key":"k","request_id":"1"}}"#).into(),
            Reason::BadRequestId,
        ),
    ] {
        let error = error_of(server.send("POST", path, &server.token, body).await).await.unwrap();
        assert_eq!((error.reason(), error.fate()), (reason, Fate::Refused), "{path}: {error}");
    }
}

#[tokio::test]
async fn garbage_ends_only_its_own_connection() {
    let server = Server::start().await;
    let partition = server.client().await.partition("local", "p");
    let mut random = rand::rngs::StdRng::seed_from_u64(0);
    for start in
        ["", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "PUT /v1/kv/local/p/k HTTP/1.1\r\n"].repeat(30)
    {
        let mut stream = TcpStream::connect(&server.address).await.unwrap();
        let garbage = (0..random.random_range(0..300)).map(|_| random.random());
        stream.write_all(&start.bytes().chain(garbage).collect::<Vec<u8>>()).await.unwrap();
        stream.shutdown().await.ok();
        stream.read_to_end(&mut Vec::new()).await.ok();
    }
    assert_eq!(partition.put("k", "v").await.unwrap().version, 1);
}

#[tokio::test]
async fn a_keyspace_that_the_topology_cannot_hold_is_refused() {
    let client = Server::start().await.client().await;
    let keyspace = |f_d, f_z| Keyspace { name: "new".into(), f_d, f_z, ..Keyspace::default() };
    let nowhere = Keyspace { zones: vec!["nowhere".into()], ..keyspace(1, 0) };
    for unfit in [keyspace(2, 0), keyspace(1, 1), keyspace(256, 0), nowhere] {
        assert_eq!(client.create_keyspace(unfit).await.unwrap_err().reason(), Reason::CannotPlace);
    }
    let created = client.create_keyspace(keyspace(1, 0)).await.unwrap();
    assert_eq!(client.create_keyspace(keyspace(1, 0)).await.as_ref(), Ok(&created));
    assert!(client.keyspaces().await.unwrap().contains(&created));
    let changed = client.create_keyspace(keyspace(0, 0)).await;
    assert_eq!(changed.unwrap_err().reason(), Reason::KeyspaceExists);
}

/// An HTTP/2 connection, frame by frame.
struct Frames(TcpStream);

impl Frames {
    async fn send(&mut self, (kind, flags): (u8, u8), stream: u8, payload: &[u8]) {
        let size = (payload.len() as u32).to_be_bytes();
        let frame = [&size[1..], &[kind, flags, 0, 0, 0, stream], payload].concat();
        self.0.write_all(&frame).await.expect("the connection is open");
    }

    /// The body of the response on `stream`.
    async fn answer(&mut self, stream: u8) -> String {
        let mut body = Vec::new();
        loop {
            let mut header = [0; 9];
            self.0.read_exact(&mut header).await.expect("the connection is open");
            let mut payload = vec![0; u16::from_be_bytes([header[1], header[2]]).into()];
            self.0.read_exact(&mut payload).await.unwrap();
            let [.., kind, flags, _, _, _, its] = header;
            body.extend(payload.iter().filter(|_| (kind, its) == (0, stream)));
            if its == stream && kind <= 1 && flags & 1 == 1 {
                return String::from_utf8(body).unwrap();
            }
        }
    }
}

/// In HPACK, without compression.
fn header_block(headers: &[(&str, &str)]) -> Vec<u8> {
    let mut block = Vec::new();
    for (name, value) in headers {
        block.push(0);
        for text in [name, value] {
            block.push(text.len().min(127) as u8);
            if let Some(rest) = text.len().checked_sub(127) {
                prost::encode_length_delimiter(rest, &mut block).unwrap();
            }
            block.extend(text.bytes());
        }
    }
    block
}

#[tokio::test]
async fn large_frames_that_are_padded_or_of_an_unknown_kind_do_not_close_the_connection() {
    const WHOLE: (u8, u8) = (1, 5);
    let server = Server::start().await;
    let bearer = format!("Bearer {}", server.token);
    let head = |verb, more: &[_]| {
        let target = [(":method", verb), (":scheme", "http"), (":path", "/v1/kv/local/p/k")];
        header_block(
            &[&target[..], &[(":authority", "n"), ("authorization", &bearer)], more].concat(),
        )
    };
    let mut frames = Frames(TcpStream::connect(&server.address).await.unwrap());
    frames.0.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    frames.send((4, 0), 0, &[0, 4, 1, 0, 0, 0]).await;
    frames.send((4, 1), 0, &[]).await;
    frames.send((8, 0), 0, &[1, 0, 0, 0]).await;
    frames.send((0xee, 0), 0, &vec![0; 100_000]).await;
    frames.send(WHOLE, 1, &head("GET", &[])).await;
    assert!(!frames.answer(1).await.contains("error"));

    let value = "v".repeat(300_000);
    frames.send((1, 4), 3, &head("PUT", &[])).await;
    frames.send((0, 9), 3, &[&[200][..], value.as_bytes(), &[0; 200]].concat()).await;
    assert!(!frames.answer(3).await.contains("error"));

    frames.send(WHOLE, 5, &head("GET", &[("large", &value[..60_000])])).await;
    assert_eq!(frames.answer(5).await, "", "its headers are over the limit");
    frames.send(WHOLE, 7, &head("GET", &[])).await;
    assert!(frames.answer(7).await.contains(&format!("\"{value}\"")));
}
