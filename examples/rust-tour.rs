//! The code of `docs/using/rust.md`.

use std::time::Duration;
use std::{env, fs};

use edgeward_client::{Client, Compare, Fate, Partition, Transaction};

type Outcome = Result<(), Box<dyn std::error::Error>>;

#[tokio::main]
async fn main() -> Outcome {
    let client = Client::builder(env::var("EDGEWARD_ADDRESS")?.split(','))
        .ca_pem(fs::read(env::var("EDGEWARD_CA")?)?)
        .token(env::var("EDGEWARD_TOKEN")?)
        .site("paris")
        .timeout(Duration::from_secs(30))
        .connect()
        .await?;
    let ada = client.partition("local", "rust-ada");

    ada.put("gold", "100").await?;
    let buy = Transaction::new()
        .if_integer("gold", Compare::GreaterOrEqual, 30)
        .add("gold", -30)
        .put("item/lantern", "lit");
    if ada.transact(buy).await?.applied {
        println!("bought a lantern");
    }
    for item in ada.scan("item/").await?.items {
        println!("{} is {}", item.key.escape_ascii(), item.value.escape_ascii());
    }

    let board = client.partition("local", "rust-season");
    let scores = Transaction::new().delete_prefix("rank/").max("best/ada", 1800);
    board.transact(scores.put("rank/001800/ada", "").put("rank/002500/bob", "")).await?;
    let rank = board.count("rank/").start("rank/001800/ada").await?.count;
    let top = board.scan("rank/").reverse().limit(10).await?.items;
    println!("Ada is number {rank}, behind {}", top[0].key.escape_ascii());

    pay(&ada).await?;
    give(&ada).await
}

async fn pay(ada: &Partition) -> Outcome {
    let reward = || ada.transact(Transaction::new().add("gold", 5));
    match reward().timeout(Duration::from_millis(1)).await {
        Err(error) if error.fate() == Fate::Unknown => {
            reward().request_id(error.request_id.parse()?).await?
        }
        Err(error) if error.fate() == Fate::Retry => reward().await?,
        settled => settled?,
    };
    let gold = ada.get("gold").await?.item.unwrap_or_default();
    println!("gold: {}", gold.value.escape_ascii());
    Ok(())
}

async fn give(ada: &Partition) -> Outcome {
    let bob = ada.client().partition("local", "rust-bob");
    bob.delete("item/lantern").await?;

    let mut watch = bob.watch("item/");
    let mut items = watch.restart().await?;
    ada.transfer("item/lantern", &bob, "item/lantern").await?;
    while items.items.is_empty() {
        watch.next().await?.changes.iter().for_each(|change| items.apply(change));
    }
    println!("bob has {:?}", items.items.keys());

    let pay = Transaction::new().if_integer("gold", Compare::GreaterOrEqual, 10).add("gold", -10);
    let earn = Transaction::new().add("gold", 10);
    if ada.client().trade([(ada, pay), (&bob, earn)]).await?.applied {
        println!("Ada has paid Bob");
    }
    Ok(())
}
