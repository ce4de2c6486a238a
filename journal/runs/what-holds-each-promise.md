# What holds each promise

What checks each of [the promises](../../docs/reference/guarantees.md) from outside. `A:` is a row of [the audit's](../../docs/internals/audit.md) table, with its scenes or features in brackets.
`T:` is a test of real processes in `crates/cli/tests`. `F:` is a test in `crates/server/tests/frontend`, which has real sockets but no faults. "None" may still have a test in the simulator.

A promise is *kept* if the audit's rows beside it were, and no known issue breaks it. Its `T:` and `F:` tests must pass too, but CI runs those, and the check does not.

| # | held by |
|---|---|
| P1 | A: 1. Nothing acknowledged is lost |
| P2 | A: 1 (`blackout`, `unsynced`, `power-cut`); T: `killing_every_node_at_once_loses_nothing`, `power_cut` |
| P3 | A: A write waits for a majority's syncs (`minority-syncs`); 1 (`power-cut`); T: `sync_order` |
| P4 | A: 1, 2 (`disk-wiped`, `disk-old`, `disk-founding`, `amnesia`, `hot-copy`, `old-volume`, `hot-volume`, `volume-tumult`); 1, 2 (`old-zone`); Old disks revive no group (`former-group`) |
| P5 | A: Nodes stay up, and repair unasked (`many-disks`, `tumult`) |
| P6 | A: Nodes stay up, and repair unasked (every scene, also under `large-writes`; `starved-disks`) |
| P7 | A: Only harmed disks are replaced (every scene; `no-space`, `io-errors`) |
| P8 | A: 2 (`disk-corrupt`, `rot`); T: `a_damaged_disk_is_set_aside_and_refilled` |
| P9 | A: Rot is found unasked (`rot`); T: `scrub`, for a replica that is outvoted and for a difference with no majority |
| P10 | A: A moved folder votes only if current (`moved-folder`); T: `the_folders_of_a_cluster_that_stopped_cleanly_can_be_moved`, `folders_that_were_moved_after_a_crash_serve_unaided` |
| P11 | A: A disk that is needed is not pruned (`prune`); T: `a_disk_that_was_set_aside_is_kept_while_a_partition_may_need_it` |
| P12 | A: A wrong disk or format is refused (`wrong-disks`, `other-release`); T: `a_folder_serves_one_process_one_node_and_one_founding`, `a_cluster_that_was_killed_under_load_opens_whole` |
| P13 | A: 2. Linearizable; A watch starts at the present (`prefixes`); Large partitions are exact (`large-states`) |
| P14 | A: 3. One value per version |
| P15 | A: 2, 3 (`storm`, `tumult`, `deposed`, `two-zones`, `amnesia`) |
| P16 | A: 2; Conditions see the true versions (ledgers) |
| P17 | A: 3 (fleeting partitions); T: `recovery::retire` |
| P18 | A: Ranges and max are exact |
| P19 | A: What changes no key has no version (`idle-writes`); Limits are as documented |
| P20 | A: `applied` tells what a write did |
| P21 | A: If-Match and ETag hold; F: `http` |
| P22 | A: all rows, over all five transports; F: `websocket`, `http` |
| P23 | A: 4. At most once; A retry with a new token applies once (`renewals`); Another's repeat applies once (`repeats`) |
| P24 | A: 4. A retry gets the first result |
| P25 | A: 4. What is refused never applies; A refused pin never applies (`steering`) |
| P26 | A: 4 (keyspace `brief`) |
| P27 | A: Limits are as documented; One write for each ID (`given-ids`) |
| P28 | A: No timely request ID is refused |
| P29 | A: An ID that a node gave applies once (`given-ids`, `sdks`) |
| P30 | A: 5. Nothing is silently dropped (also `starved-zone`) |
| P31 | A: 5. Answered by its timeout (allows a second more) |
| P32 | A: 5. Nothing is silently dropped |
| P33 | A: 5. Nothing is silently dropped; No fault refuses a move for good |
| P34 | A: 5. Serves within f_d and f_z (allows a minute; also `slow-failover`, `slow-links`, `no-space`); the same beside damage (`damaged-log`, `damaged-label`, `damaged-manifest`); `cut-off-restart`, for the exception |
| P35 | A: 1, 5 (the calm at the end; `old-candidacy`, `io-errors`); Large writes go on (`large-writes`, `slow-links`) |
| P36 | A: A dark zone refuses retryably (`dark-zone`) |
| P37 | A: A cut-off zone serves and elects; `cut-off-restart`, for the exception |
| P38 | A: A bad link fails nothing (excuses `overloaded` during a flood) |
| P39 | A: A rolling restart fails nothing (excuses `overloaded` during a flood); T: `a_rolling_restart_fails_no_request` |
| P40 | A: 5 (`disk-full`, `disk-stalled`, `no-space`) |
| P41 | A: Hostile clients fail no other (`hostile-clients`); A zone's return fails nothing (`zone-returns`); T: `a_flood_is_refused_retryably_and_nothing_refused_is_applied` |
| P42 | A: A stream is given credit |
| P43 | A: Nodes stay up (also `io-errors`, `hostile-clients`); Bad input stops no node |
| P44 | A: A node keeps to its memory (with `-memory-mb`) |
| P45 | A: Nodes stay up, and repair unasked (`idle-failover`) |
| P46 | A: Partitions go where they should (`commute`; zones only) |
| P47 | A: A move's answer is true (`steering`); Watches |
| P48 | A: A planned move is one handoff (`planned-moves`); Partitions settle (`settling`) |
| P49 | A: Partitions settle (`settling`) |
| P50 | A: The later of two moves wins (`racing-moves`); A move's answer is true (`steering`) |
| P51 | A: A pin holds; Pins have one order; Partitions settle (`steering`) |
| P52 | A: A pin holds (`repeated-pins`); Pins have one order (`steering`) |
| P53 | A: Keyspaces last, and confine |
| P54 | A: Partitions go where they should (`onlookers`); T: `only_a_partitions_owner_creates_and_attracts_it` |
| P55 | A: Partitions go where they should (`slow-node`) |
| P56 | A: Watches are complete and ordered |
| P57 | A: Watches, over all five transports; A watched prefix gets its edits (`prefixes`) |
| P58 | A: Watches (also `absent-watchers`) |
| P59 | A: A watch may precede its partition |
| P60 | A: Watches (`absent-watchers`), for the marks; none for a watcher that does not read |
| P61 | A: Things expire, and not early |
| P62 | A: Things expire (allows a minute) |
| P63 | A: Things expire (put and add) |
| P64 | A: Things expire, and not early (`no-agreed-time`; allows a minute for starting again) |
| P65 | A: `clock`, `zone-clock`, `most-clocks` |
| P66 | A: `zone-clock`; T: `a_wrong_zone_fails_no_write_and_expires_no_key` |
| P67 | A: Writes resume after wrong clocks (`most-clocks`, `restore-ahead`); T: `writes_go_on_after_all_clocks_were_a_week_ahead` |
| P68 | A: 1, 2 (newborn partitions) |
| P69 | A: A listing has every name (`listings`); Matches outlast a lost zone; T: `a_listing_of_several_pages_has_every_name_once_and_in_order` |
| P70 | A: One call issues one name; Matches outlast a lost zone |
| P71 | A: A finished match stays finished; Matches outlast a lost zone (also `ends-replaced`, `ends-wiped`, `ends-removed`) |
| P72 | A: `cut-off-matches` |
| P73 | A: What has ended leaves nothing (`leftovers`); T: `recovery::retire` |
| P74 | A: Keyspaces last, and confine |
| P75 | A: 4, all three rows (`sdks`); T: `sdks`; each SDK's table of cases, for `move_id` |
| P76 | A: 5. Answered by its timeout (`sdks`); T: `sdks` |
| P77 | A: Watches (`sdks`); T: `sdks` |
| P160 | A: A trade is whole, once and in order; A backup is one cut; T: `sdks`, `trades` |
| P78 | A: A transfer happens exactly once; T: `sdks` |
| P79 | A: An exit code tells what was done (`exit-codes`); T: `the_commands_read_write_and_say_what_went_wrong` |
| P80 | A: No entry without credentials; F: `access` |
| P81 | A: No entry; T: `refusals` |
| P82 | A: No entry (in the calm); F: `players`, `signing_keys` |
| P83 | A: No entry (`hostile-clients`); F: `players` |
| P84 | A: No entry; An ended token does nothing more (`slow-bodies`); T: `tokens` |
| P85 | A: Keys are replaced, and stay retired (`rotations`); F: `signing_keys` |
| P86 | A: Hostile clients fail no other; F: `players`, `hostile`; T: `idle_connections` |
| P87 | A: A foreign origin is refused; Admins are logged, and secrets not (`admins`, and every run's logs); F: `browsers` |
| P88 | A: Bad input stops no node; Limits are as documented; No player fills the directory (`greedy-player`) |
| P89 | A: Certificates are renewed in place (`certificates`); T: `refusals`, `public` |
| P90 | A: A backup restores a snapshot (not pins); Matches outlast a lost zone; A backup is one cut (`cuts`); T: `recovery::cut` |
| P91 | A: Matches outlast a lost zone; T: `recovery::backup` |
| P92 | A: A backup restores a snapshot; T: `a_restore_spares_live_data_shows_no_half_and_resumes` |
| P93 | A: A restore is seen as documented (`rollback`, `restore-ahead`) |
| P94 | A: A schedule deletes only what it may (`schedule`); T: `recovery::schedule` |
| P95 | A: Exports and imports are exact; A backup restores a snapshot (`export`); T: `recovery::lines` |
| P96 | A: A lost zone is recovered; Matches outlast a lost zone (`lost-matches`, `lost-and-removed`); T: `recovery::lost` |
| P97 | A: A lost zone is recovered |
| P98 | A: A node is founded once (`founded-twice`); 1, 2 (`disk-founding`); T: `joining::wiping` |
| P99 | A: Nodes join and leave safely (`join`); T: `joining::growth` |
| P100 | A: Nodes join and leave safely (also `tumult-drain`, `lost-and-removed`); T: `membership` |
| P101 | A: Nodes join and leave safely (`replace-node`, `add-zone`, `stranded-match`) |
| P102 | A: Nodes join and leave safely |
| P103 | A: Health checks tell the truth (`checked-wipes`, `checked-restarts`, `starved-wipes`, `minority-syncs`); T: `health`, `clients` |
| P104 | A: Health checks tell the truth (`minority-syncs`, `no-space`); T: `health`, `refusals` |
| P105 | A: A wrong disk or format is refused (`other-release`); Releases of one format can be mixed (`mixed-releases`); T: `nodes_go_back_and_forth_under_load_until_the_level_is_raised` |
| P106 | A: Limits are as documented |
| P107 | A: An issued name cannot be chosen (`reserved-names`) |
| P108 | A: A wrong certificate is kept out (`wrong-certificates`); T: `a_node_will_not_start_with_anothers_certificate`, `a_node_of_another_cluster_or_authority_is_kept_out` |
| P109 | A: Keys are replaced, and stay retired (`rotations`); No entry; F: `signing_keys` |
| P110 | A: A retry with a new token applies once (`renewals`; one key) |
| P111 | A: A cluster never becomes another (`wrong-topologies`); T: `membership` |
| P112 | A: 1 (`zone-wiped`) |
| P113 | A: Lost disks are recovered (`lost-disks`); T: `recovery::lost_disks` |
| P114 | A: Exports and imports are exact (`export`); T: `recovery::lines` |
| P115 | A: A restore is seen as documented (`rollback`); T: `recovery::backup` |
| P116 | A: An inspection finds damage (`inspect`) |
| P117 | A: A socket that fails says why (`failing-sockets`); F: `websocket` |
| P118 | A: 5 (`sdks`); T: `sdks` |
| P119 | `scripts/test-console`, which also looks at each request that the page makes |
| P120 | CI, in which such a test fails once it passes |
| P121 | A: 5. Serves within f_d and f_z (`damaged-log`, `damaged-label`, `damaged-manifest`); T: `bad_sectors_cost_no_disk_when_another_is_lost` |
| P122 | A: Rot is found unasked (`rot`); Only harmed disks are replaced (`no-space`, `io-errors`); T: `a_zone_whose_disks_run_out_of_blocks_or_inodes_keeps_them_and_comes_back` |
| P123 | A: `beside-dead`; T: `processes_that_restart_beside_a_dead_node_serve_unaided`, `a_host_that_reboots_beside_a_dead_node_serves_once_it_is_vouched_for`, `an_old_volume_waits_for_the_peer_that_saw_more_and_says_so`, `a_zone_of_old_volumes_waits_for_the_zone_that_saw_more_and_says_so`, `a_restart_beside_a_dead_node_serves_once_its_disk_is_adopted`, `a_snapshot_of_an_adopted_volume_does_not_keep_the_operators_word` |
| P124 | T: `a_machine_that_is_resumed_exits_and_has_no_seal`, with a file for the device |
| P125 | T: `a_zone_that_has_filled_its_disks_takes_deletes_and_gets_the_room_back`, `a_node_that_has_stepped_aside_for_want_of_room_comes_back_for_the_deletes` |
| P126 | A: Nodes stay up, and repair unasked; 5. Nothing is silently dropped (`starved-disks`, `starved-wipes`) |
| P127 | T: `nodes_of_a_cut_off_zone_are_not_removed_since_a_partition_may_have_moved_there`, `a_disk_that_was_set_aside_is_kept_while_silent_nodes_may_hide_a_partition` |
| P128 | A: Another's repeat applies once (`repeats`); T: `a_server_that_repeats_anothers_request_and_becomes_a_player_makes_nothing_twice` |
| P129 | T: `a_repeat_undoes_no_later_move_or_unpin_that_came_without_an_id` |
| P130 | T: `a_zone_that_has_called_a_token_revoked_does_not_accept_it_after_a_crash` |
| P131 | A: No player fills the directory (`greedy-player`); T: `a_player_who_may_write_a_prefix_gets_only_a_share_of_the_directory`; none for the disks |
| P132 | A: Writes resume after wrong clocks (`restore-ahead`); T: `a_zone_with_no_agreed_time_restores_nothing`, `nothing_is_restored_or_given_up_while_the_agreed_time_is_ahead_of_the_operators` |
| P133 | T: `recovery::damaged` |
| P134 | T: `recovery::lost_directory` |
| P135 | T: `a_backup_of_the_format_before_is_restored` |
| P136 | T: `calls_and_watches_cross_a_slow_link_and_end_in_time_on_a_blocked_one` |
| P137 | T: `the_status_does_not_pass_while_a_partition_has_lost_every_disk` |
| P138 | A: Matches outlast a lost zone (`ends-replaced`, `ends-wiped`, `ends-removed`); T: `names_that_ended_in_a_lost_zone_stay_ended_when_the_directory_is_rebuilt` |
| P139 | T: `a_failing_disks_replicas_move_to_a_spare_node_before_it_is_set_aside`; the 45 s only in the simulator |
| P140 | T: `a_node_that_puts_repairs_first_still_serves_a_watch` |
| P141 | A: Old disks revive no group (`former-group`); 1, 2 (`old-zone`); Lost disks are recovered (`lost-disks`) |
| P142 | A: Only harmed disks are replaced; Nodes stay up, and repair unasked (`disk-old`, `amnesia`, `old-volume`, `volume-tumult`) |
| P143 | A: A dark zone refuses retryably; A cut-off zone serves and elects (`cut-off-restart`) |
| P144 | T: `recovery::forks`. The audit requires only that no replica forks |
| P145 | A: No group has a host twice (`shared-host`), but not the mending; T: `machines` |
| P146 | A: A backup is one cut (`cuts`; one keyspace); T: `recovery::cut` |
| P147 | T: `nodes_go_back_and_forth_under_load_until_the_level_is_raised`, for `finalize` |
| P148 | T: `zones_restart_side_by_side_while_a_node_is_dead_elsewhere` |
| P149 | A: A dropped keyspace leaves nothing (`keyspace-drop`); T: `a_keyspace_is_dropped_under_writes_and_nothing_of_it_shows_in_the_next_of_its_name` |
| P150 | A: Certificates are renewed in place (`renew-all`), for the command alone; T: `certificates` |
| P151 | T: `clients_cannot_take_the_files_that_the_disk_needs` |
| P152 | F: `proxies` |
| P153 | T: `files_and_variables_work_as_windows_and_compose_write_them` |
| P154 | `every_kind_of_request_outlasts_every_passing_trouble` in `crates/backup`, against a stand-in for S3 |
| P155 | T: `named_nodes_form_a_cluster_on_debian_and_outlast_their_names`, `one_forwarded_port_is_enough_if_the_authority_vouches_for_it` |
| P156 | T: `watching` |
| P161 | T: `trades`, for the token; the rest only in the simulator and in `crates/store/tests` |
| P171 | A: No answer is older than it says; T: `nearby`, `seeds_with_reads_from_nearby_keep_every_promise` |
| P170 | A: A feed has every change, in order (`feeds`); T: `recovery::feeds` |
| P180 | T: `recovery::timers`, the SDKs' `timers`, and the seeds' `clients/timers` |
| P175 | A: A rewind is the state at its time (`rewinds`); T: `recovery::rewind`, `backup`'s `rewind::tests` |

## By subject

`scripts/test` runs them all. Those of `sim` are in `crates/sim/tests/sim`, and those of `processes` in `crates/cli/tests/processes`.

| promise | held by | and in the audit |
|---|---|---|
| 1. Nothing is lost | sim `seeds`, `tolerances`; processes `killing_every_node_at_once_loses_nothing`; `crates/storage/tests` | every acknowledged transaction's receipt is in the last scan, and the version counts the other writes |
| 2. Linearizable | sim `seeds`, `moves`; paxos `models`, `walks`; `crates/cli/tests/lab.rs`; `crates/cli/tests/sdks` | Porcupine, on whole histories, from values and times; versions only narrow the search |
| 3. One value per slot | paxos `models`, `walks`, `stories`; sim `seeds`, `mistakes` | slots cannot be seen, so: one write for each version, one value for each key at each version, and no scrub finds replicas that differ |
| 4. At most once | `crates/store/tests`; sim `seeds`, `regressions` | no receipt is above 1, or exists for a refused write; all answers about one ID agree |
| 5. Never dropped | sim `seeds`, `tolerances`; processes `a_flood_is_refused_retryably_and_nothing_refused_is_applied` | one answer to each call whose connection held; a write succeeds during each fault within f_d and f_z |
| Watches | sim `seeds`; processes `writes_and_a_watch_outlive_a_pause_a_move_and_a_kill` | two watchers for each long-lived partition, hopping between nodes, against the writes and each other |
| Abandoned creations | sim `creations`, `seeds`, `regressions` | every name that was ever asked for can be read in the end |
| Issued names | schema `issued`; sim `matches`, `seeds`; processes `recovery::issued`; the scenario `chaos` | attempts race through any nodes, and must all give one name, which the registries list once. Matches are used, moved, watched and backed up under every check above. In the scene `cut-off-matches`, a zone that is cut off issues `local` names, and the others refuse those and issue its `regional` ones |
| Finished matches | sim `matches`, `seeds` | matches are deleted or expire while in use, and are revisited for the rest of the run. None finishes early, none serves anything new afterwards, a retry still gets its result, and a watch gets the last change and then ends |
| Bad links | sim `bad_links`, `links`, `seeds` | the scenes `zone-link`, `site-link` and `far-site-link` cut one link one way, both ways, and on and off. No request or move from either end fails, though none is retried and the cut outlasts them all |
| Ranges and max | `crates/store/tests` | *boards*: the writes are replayed in the order of their receipts, and every result, change, count and page, in either direction, is held against the keys of its version |
| Flow control | `crates/flow`; processes `a_flood_is_refused_retryably_and_nothing_refused_is_applied` | some floods ignore credit, and others send nothing without it. Those must be given more unasked, and never more than a window. Each call of either kind gets one answer, and what is refused never applies |
| Dark and cut-off zones | sim `tolerances` | the scenes `dark-zone` and `cut-off-zone` |
| Disks that forget | sim `seeds`, `old_disks`, `standing`, `former_groups`, `review`, `repair`, `incarnations`, `old_news`; processes `faults`, `scrub` | the scenes `disk-*`, `amnesia`, `hot-copy` and `unsynced`; an incarnation changes if, and only if, its disk was wiped or damaged |
| New groups around an absent node | sim `repair` | the scenes `disk-forgotten`, `disk-unseen`, `disk-missed` and `drained-in`: partitions arrive while a node is down whose disk others do not know. It returns, a neighbour loses its disk, and all must serve |
| Starved nodes, slow reads | sim `starvation`, `storms`, `cold`; processes `cold` | the scene `storm`, and whole runs on two cores |
| Credentials, bad input | `crates/server/tests/frontend`; processes `refusals`, `tokens`, `a_waiting_watch_is_told_nothing_that_was_written_after_its_revocation` | every method with bad and weak tokens; forged JWTs; players and login keys beyond their scopes; a revoked token and a retired key throughout, and one revoked while it watches; the peer port; hostile fields and bytes |
| Transfers | `crates/cli/tests/sdks`; `crates/cli/tests/lab.rs` | [the four steps](../../docs/reference/transfers.md), not the SDKs: callers crash at each, others finish and sweep, and each item ends in one place |
| Conditions, expiry | `crates/store/tests`; sim `seeds`, `cold`, `retirement` | *ledgers*: a watch is replayed, and every condition, read and deadline held against it; idle partitions and keys expire, unless called off |
| Wrong clocks | sim `clocks`; `crates/store/tests` | the scenes `clock`, `zone-clock` and `no-agreed-time`: no key expires early, no timely request ID is refused, and a deadline moves only if it was set without an agreed time |
| HTTP and WebSocket | `crates/server/tests/frontend` | each carries a tenth of the load's attempts, retries included, so all checks above apply; `applied` agrees with every result; clients race with `If-Match` and repeat their `Idempotency-Key` |
| Watches on absent names | sim `absent_watches` | names are watched and then created throughout the faults, and the watcher must get every change from the first |
| Backups | processes `recovery` | taken and restored throughout the faults, with restores killed and resumed: each copy is its partition at one version, and no older than its backup |
| Lost zones | processes `recovery`; sim `lost_zone` | the scene `lost-zone`: no more is lost than the command says, and the old data is never served to another zone, even if the zone is back before the restore has finished |
| Membership | processes `membership` | the scenes `replace-node` and `add-zone`: nodes are killed the moment that a drain or removal succeeds, with f_d more; unsafe changes are refused. In `stranded-match`, so is the removal of a dead zone that holds only a match |
| Keyspaces, pins, limits | `crates/server/tests/frontend`; sim `placement`; processes `clients`, `a_node_that_has_not_heard_of_a_keyspace_does_not_say_that_there_is_none` | rival creations, and a write through any node straight after; confined and pinned partitions are told to move; a pin is repeated after a later one; writes at a limit or past it, the budget for results included |
| Partitions follow their users | sim `placement` | the scene `commute`: the writers of new partitions change zones twice, and the leader must come after them |
| A rolling restart fails no request | sim `rolling`; processes `a_rolling_restart_fails_no_request` | the scene `rolling`: no request to another node fails, though none is retried, except retryably for a flood; most leaders change with no election |

## The audit's limits

It does not try:

- S3, partial or damaged backups, or whether a restore keeps a pin;
- removing a founding node or zone (it drains founders, and removes only what it added), or replacing the authority;
- partitions of more than a few MiB, or the pace of snapshots;
- transfers to or from a match, or whether a finished match's bytes leave the disks (it asks the nodes what they hold);
- how many elections a bad link causes (it only logs that), or when a stream sets `max_wait_ms`;
- the effect of a max or a range delete on a key's expiry;
- tokens that expire while a clock is wrong, or whether an SDK's mirrors and transfers are right;
- whether partitions spread over new nodes, follow their users within a zone, or stay put when those are split;
- most of the WebSocket's close codes, an origin that is listed, or traces;
- a player's rate and buffers, or the console, metrics and alerts;
- the limits on a node's connections and watches, or the catalog's size. Other limits, players' scopes, and the watches of a revoked token, are tried only in the calm.

A partition that was given up with its zone is judged by its receipts and by which generation answered, and Porcupine does not search it.

**The checker can fail.** Its tests plant over 200 violations, and each must be found under the right promise. On 2,000 random histories, the
search that versions narrow must pass each sound one, and fail each that the full search fails. A search that is cut short is a
violation. And when real nodes
were run with their syncs disabled and all lost power, it reported 1,157 violations of promise 1, and 18 histories that were
not linearizable. A build that votes before it syncs broke promises 1 to 4 in its first `unsynced` scene.
