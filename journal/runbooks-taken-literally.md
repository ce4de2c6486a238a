# The runbooks, taken literally

We founded the sample topology on loopback addresses, and went through each runbook as a new operator would,
mistakes included. Nodes ran as an unprivileged user, but not under systemd.

| what we did | what happened | now |
|---|---|---|
| `disk prune --id 5` on node 4's folder | It asked the cluster about node 5, and said that nothing relied on the remains. In a test it then deleted those that a partition still counted on. Another cluster's address would have done the same | The node and the cluster are read from the disk's label |
| `lost list --keyspace copy` with a backup of `local` | It showed that backup's version for a partition of the same name | Refused, as `lost restore` did |
| `lost salvage` on a healthy zone | An empty backup, marked complete | Refused |
| `backup list` on a mistyped folder | A heading and no rows | It says that there are none |
| An S3 endpoint with `http://` | `builder error` | It names `AWS_ALLOW_HTTP` |
| The loop for upgrades | As written, it waits without a word, and goes on after a failed copy | It prints the status, and stops |
| Replacing the authority | The new folder has a new `token.key`, whose tokens no node takes | The page says to copy the old one there |

## What counts as a repeat of `lost restore`

A run that was killed after its last partition never said what it gave up. So a repeat has to succeed and name those
partitions, [even if the zone is back](independent-audit.md). We had allowed that whenever the directory showed a partition as
once lost with the zone. It shows that for good, so from then on every `lost restore` of the healthy zone exited with 0.

A time limit would have been a guess, and a note that the run had been reported has the same window as before. But each
partition already keeps the mark of its last restore, which is a hash of the backups' names. So the command asks for that,
by sending a part that is out of turn: it is never loaded, and the answer is "done" only for the same mark. With other
backups the command is now refused. With the very same ones it cannot be told from a repeat, so it succeeds, and says that
the zone answers and that nothing more was given up.
