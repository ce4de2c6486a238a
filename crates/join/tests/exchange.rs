//! Only the holder of a live token reaches the listener's caller, and only the true listener hears it.

#![allow(clippy::unwrap_used, reason = "helpers of tests are tests too")]

use std::time::Duration;

use edgeward_join::{Application, Grant, JoinToken, Listener, Request};
use edgeward_topology::NodeId;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

const HOUR: Duration = Duration::from_secs(3600);

async fn listen(ttl: Duration) -> (Listener, String) {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), ttl).await.unwrap();
    let address = listener.address().unwrap().to_string();
    (listener, address)
}

fn request(site: &str) -> Request {
    let (client_address, peer_address, public_key) = Default::default();
    Request {
        site: site.into(),
        node: None,
        client_address,
        peer_address,
        public_key,
        host: None,
        level: 3,
    }
}

fn grant() -> Grant {
    let (topology, certificate, ca, signing_key) = Default::default();
    Grant { node: NodeId(7), is_founder: false, level: 0, topology, certificate, ca, signing_key }
}

async fn apply(address: &str, token: JoinToken, site: &str) -> anyhow::Result<Grant> {
    let mut application = Application::connect(address, token).await?;
    let grant = application.ask(request(site)).await?;
    application.confirm().await;
    Ok(grant)
}

#[tokio::test]
async fn strangers_and_wrong_tokens_neither_get_in_nor_keep_a_node_out() {
    let (mut listener, address) = listen(HOUR).await;
    let token = listener.token().clone();
    let pin = token.to_string().rsplit('-').next().unwrap().to_owned();
    let guessed: JoinToken = format!("ewjoin1-{:032x}-{pin}", 1).parse().unwrap();
    let nodes = async {
        let _silent = TcpStream::connect(&address).await.unwrap();
        TcpStream::connect(&address).await.unwrap().write_all(b"GET /\r\n\r\n").await.unwrap();
        let refusal = apply(&address, guessed, "guess").await.unwrap_err();
        assert!(refusal.to_string().contains("the join token is wrong"), "{refusal}");
        apply(&address, token.clone(), &"long".repeat(5000)).await.unwrap_err();
        assert_eq!(apply(&address, token, "paris").await.unwrap(), grant());
    };
    let operator = async {
        let applicant = listener.next().await.unwrap().unwrap();
        assert_eq!(applicant.request(), &request("paris"));
        applicant.admit(grant()).await.unwrap();
    };
    tokio::join!(nodes, operator);
}

#[tokio::test]
async fn a_node_does_not_show_its_token_to_an_impostor() {
    let ((genuine, _), (mut impostor, address)) = (listen(HOUR).await, listen(HOUR).await);
    tokio::select! {
        connected = Application::connect(&address, genuine.token().clone()) => {
            assert!(format!("{:#}", connected.err().unwrap()).contains("something else listens"));
        }
        _ = impostor.next() => panic!("the impostor was asked"),
    }
}

#[tokio::test]
async fn a_token_expires_even_for_a_node_that_is_already_connecting() {
    let (mut listener, address) = listen(Duration::ZERO).await;
    let token = listener.token().clone();
    let node = tokio::spawn(async move { apply(&address, token, "paris").await });
    tokio::task::yield_now().await;
    assert!(listener.next().await.unwrap().is_none());
    drop(listener);
    node.await.unwrap().unwrap_err();
}
