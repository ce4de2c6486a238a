# Who runs scheduled backups

**Problem.** Backups are all that `local` data has if its zone is gone for good, but somebody had to remember to take them, nothing
deleted old ones, and nothing noticed when they stopped.

| option | against |
|---|---|
| The nodes take them | Every edge node would hold credentials that can delete the backups. The cluster would need a lease to choose who runs them, and a leader's thread would share its memory with them. |
| cron runs `backup create`, with a flag for retention | The alert needs a Pushgateway or a text-file collector, and each site would wire that differently. |
| **One process, `edgeward backup schedule`, which serves metrics** | It is one more thing to run. A second alert fires when it is not being scraped. |

We chose by argument, and measured nothing. The process keeps no state. It reads the time of the last backup from the
location itself, so its metric says what could really be restored.

Retention is the one part of Edgeward that deletes the last copy of something, so its rules are narrow:

- It counts backups, and not days. A rule such as "delete after a week" would delete every backup during a week's outage.
- A backup counts only if it lacks no partition, and has been read back.
- It deletes only folders that a schedule named, and leaves alone any whose manifest is another cluster's, cannot be read, or is dated in the future.
  The first version took a backup at once whenever the newest was in the future. That one stayed the newest, so it would have
  taken backups without a pause, and pruned the whole history within minutes.
- It deletes a manifest first, so a backup that is half deleted never looks complete.

**Not done.** There is no thinning, such as hourly backups for a day and daily ones for a month. Two schedules with two locations give that.
Every backup is a full one.
