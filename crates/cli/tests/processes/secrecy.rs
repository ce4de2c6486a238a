//! A caller learns no name from a keyspace that it may not read.

use std::collections::BTreeSet;
use std::fs;

use edgeward_client::api::{ExportChangesRequest, ListPartitionsRequest};
use edgeward_client::{Client, Error, Reason};
use edgeward_topology::NodeId;
use futures_util::future::try_join_all;

use crate::clients::run;
use crate::support::{PATIENCE, TestCluster, grid, until};

async fn admin_of_local(cluster: &TestCluster) -> Client {
    let create = "edgeward token create a --access admin --keyspace local 2>/dev/null";
    let builder = Client::builder(cluster.topology().nodes().map(|node| &node.client_address));
    let builder = builder.ca_pem(fs::read(cluster.ca_path()).unwrap()).timeout(PATIENCE);
    builder.token(run(cluster, 0, create)).connect().await.unwrap()
}

#[test]
fn metrics_name_keyspaces_only_to_a_reader_of_them_all() {
    let cluster = TestCluster::running(1, &[]);
    let address = &cluster.topology().node(NodeId(0)).unwrap().client_address;
    run(&cluster, 0, &format!("edgeward keyspace create sequel --address {address}"));
    let scrape = |path: &str, rules: &str| {
        let token = format!("$(edgeward token create a {rules} 2>/dev/null)");
        let curl = format!(r#"curl -s --cacert "$EDGEWARD_CA" -H "Authorization: Bearer {token}""#);
        run(&cluster, 0, &format!("{curl} https://{address}{path}"))
    };
    until("a write to be sampled", || {
        run(&cluster, 0, &format!("edgeward put sequel/{} k v", rand::random::<u32>()));
        scrape("/v1/kv/sequel/p/k -X PUT -d v", "--access write");
        scrape("/metrics/named", "--access read").contains(r#"keyspace="sequel""#)
    });
    for page in [cluster.metrics(NodeId(0)).unwrap(), scrape("/metrics", "--access read")] {
        assert!(page.contains(r#"keyspace="(others)""#) && !page.contains("sequel"));
    }
    for rules in ["--access admin --keyspace local", "--access read --rate 10"] {
        assert!(scrape("/metrics/named", rules).contains("forbidden"), "{rules}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn exported_changes_name_only_the_parties_that_the_caller_may_read() {
    let cluster = TestCluster::running(1, &[]);
    run(&cluster, 0, "edgeward keyspace create sequel && edgeward put local/ada gold 1");
    let parties = async |client: &Client| {
        let (keyspace, partition) = ("local".into(), "ada".into());
        let request =
            ExportChangesRequest { keyspace, partition, keep_ms: 600_000, ..Default::default() };
        let changes = client.cluster(None).await.unwrap().export_changes(request).await.unwrap();
        let others = changes.into_inner().trades.into_iter().flat_map(|it| it.others);
        BTreeSet::from_iter(
            others.map(|it| format!("{}/{}", it.keyspace, it.partition.escape_ascii())),
        )
    };
    let (wide, narrow) = (cluster.client().await, admin_of_local(&cluster).await);
    assert!(parties(&narrow).await.is_empty());
    run(
        &cluster,
        0,
        "edgeward trade 'local/ada: put a b' 'local/bob: put a b' 'sequel/eve: put a b'",
    );
    assert_eq!(Vec::from_iter(parties(&wide).await), ["local/bob", "sequel/eve"]);
    assert_eq!(Vec::from_iter(parties(&narrow).await), ["/", "local/bob"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_token_neither_shows_nor_takes_a_key_of_the_directory() {
    const NAMES: usize = 300;
    let mut file = grid(1);
    file.directory_partitions = 1;
    let cluster = TestCluster::create(file, &[]);
    cluster.start_and_wait();
    let (wide, narrow) = (cluster.client().await, admin_of_local(&cluster).await);
    let put = async |number: usize| wide.partition("local", number.to_string()).put("k", "v").await;
    try_join_all((0..NAMES).map(put)).await.unwrap();
    let list = async |client: &Client, node, token: &[u8]| {
        let (keyspace, page_token) = ("local".into(), token.to_vec().into());
        let request = ListPartitionsRequest { keyspace, page_token, ..Default::default() };
        let page = client.cluster(Some(node)).await.unwrap().list_partitions(request).await;
        page.map(|it| it.into_inner()).map_err(|it| Error::from(it).reason())
    };
    // It begins 64 scans of the directory, so that each stops after 256 keys.
    let start = [&[1, 64][..], &[0; 128]].concat();
    let plain = list(&wide, 0, &start).await.unwrap().next_page_token.unwrap();
    let first = list(&narrow, 0, &start).await.unwrap();
    let sealed = first.next_page_token.unwrap();
    assert!(!sealed.windows(8).any(|it| plain.ends_with(it)));
    for forged in [&plain[..], &sealed[..sealed.len() - 1]] {
        assert_eq!(list(&narrow, 0, forged).await, Err(Reason::Malformed));
    }
    let second = list(&narrow, 1, &sealed).await.unwrap();
    let names = first.entries.iter().chain(&second.entries).map(|it| &it.partition);
    assert_eq!((BTreeSet::from_iter(names).len(), &second.next_page_token), (NAMES, &None));
}
