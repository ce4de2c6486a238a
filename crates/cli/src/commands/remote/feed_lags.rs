//! What `edgeward status` says of feeds.

use std::time::Duration;

use edgeward_backup::TRAIL_GROUP;
use edgeward_client::api::Keyspace;
use edgeward_client::{Client, Reason};
use futures_util::future::join_all;
use tokio::time::timeout;

/// Other groups may mean to be behind.
const LONGEST_BACKUP_LAG: Duration = Duration::from_secs(60);

/// A line for each group that the token may ask about, and whether that is a problem.
pub(super) async fn feed_lags(client: &Client, patience: Duration) -> Vec<(String, bool)> {
    let Ok(Ok(keyspaces)) = timeout(patience, client.keyspaces()).await else { return Vec::new() };
    let groups = keyspaces.iter().flat_map(|keyspace| {
        keyspace.feed.iter().flat_map(|it| &it.groups).map(|group| (&keyspace.name, group))
    });
    let describe = async |(keyspace, group): (&String, &String)| {
        let is_backup = group.starts_with(TRAIL_GROUP);
        let who = match is_backup {
            true => format!("The continuous backup of {keyspace}, {group},"),
            false => format!("The group {group} of {keyspace}'s feed"),
        };
        Some(match timeout(patience, client.feed(keyspace, group).lag()).await {
            Ok(Ok(lag)) => {
                let line = format!("{who} is {:.1} s behind.", lag.as_secs_f64());
                (line, is_backup && lag > LONGEST_BACKUP_LAG)
            }
            Ok(Err(error)) if error.reason() == Reason::Forbidden => return None,
            Ok(Err(error)) => (format!("{who} may be behind: {error}."), false),
            Err(_) => (format!("{who} may be behind: a node is silent."), false),
        })
    };
    let lacking = keyspaces.iter().flat_map(|Keyspace { name, feed, .. }| {
        feed.iter().flat_map(|it| &it.groups_without_backup).map(move |group| {
            let what = "has yet to take the backup that it needs: see its recorder's log";
            (format!("The continuous backup of {name}, {group}, {what}."), true)
        })
    });
    join_all(groups.map(describe)).await.into_iter().flatten().chain(lacking).collect()
}
