# Prometheus alert rules. They assume that the nodes are scraped as the job "edgeward".
groups:
  - name: edgeward
    rules:
      - alert: EdgewardNodeDown
        expr: up{job="edgeward"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Start it again. Its partitions carry on without it, with less to spare."
      - alert: EdgewardNodeLongDown
        expr: up{job="edgeward"} == 0
        for: 1h
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has been down for an hour"
          description: "After a power cut, nodes in other zones would wait for it. Start it, or drain and remove it."
      - alert: EdgewardNodeNotReady
        expr: edgeward_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve"
          description: "Its /readyz says why."
      - alert: EdgewardClusterUnfounded
        expr: max(edgeward_unfounded) == 1
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "The cluster was never founded, and can take no write"
          description: "If it is new, stop every node, empty its data and secrets folders, and begin again with `edgeward init`. If it has held data, start the nodes on their old disks."
      - alert: EdgewardPartitionsLeaderless
        expr: edgeward_partitions_leaderless > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value }} partitions with no leader"
          description: "Too many of their members are down. `edgeward status` names them."
      - alert: EdgewardPartitionsShortOfReplicas
        expr: sum(edgeward_partitions_short_of_replicas) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} partitions would not survive all that their keyspace promises"
          description: "Bring the missing nodes back, or add nodes to their zone so that repair has somewhere to go."
      - alert: EdgewardPartitionNearlyFull
        expr: max(edgeward_fullest_partition_percent) >= 70
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A partition has used {{ $value }}% of its size limit"
          description: "At 100% it refuses writes that would grow it. `edgeward top` names it. Delete keys, or spread them over more partitions."
      - alert: EdgewardIntentsNotCollected
        expr: edgeward_live_intents_max > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Old intents pile up on {{ $labels.instance }}"
          description: "Elections need more zones until they are collected. Look for a member that cannot be reached."
      - alert: EdgewardDiskLow
        expr: edgeward_disk_low == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is low on disk space"
          description: "Free some space (`edgeward disk prune` may help), or delete data. Until then it may refuse writes, or step aside."
      - alert: EdgewardDiskStalled
        expr: edgeward_disk_stalled == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} finishes no writes"
          description: "Check the device. Replace it with an empty one if need be."
      - alert: EdgewardNodeSlow
        expr: edgeward_slow == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is much slower than the rest of its zone, and leads nothing"
          description: "Look for another program that takes its CPU, a slow disk, or a congested link. It gets its partitions back by itself."
      - alert: EdgewardZoneSlow
        expr: max(edgeward_slow_zones) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Most disks of a zone take over a second to sync"
          description: "`edgeward status` names the zone. Check its storage."
      - alert: EdgewardClockWrong
        expr: abs(edgeward_clock_error_milliseconds) > 2000
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the time that most zones agree on"
          description: "Mend its time service. The cluster ignores the clock."
      - alert: EdgewardTimeJumpRefused
        expr: edgeward_time_refused == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Most zones' clocks have jumped, and {{ $labels.instance }} does not follow them"
          description: "If they are wrong, mend them. If they are right, writes may be refused until you run `edgeward cluster accept-time`."
      - alert: EdgewardTimeNotAgreed
        expr: edgeward_agreed_time_seconds == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not learned the time from most zones since it started"
          description: "Keys expire late in the partitions that it leads. Mend the links between zones, or check its clock and run `edgeward cluster accept-time`."
      - alert: EdgewardAgreedTimeWrong
        expr: abs((edgeward_agreed_time_seconds > 0) - timestamp(edgeward_agreed_time_seconds)) > 30
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The agreed time at {{ $labels.instance }} differs from the monitoring server's"
          description: "Unless that server's clock is wrong, keys and tokens expire at the wrong time. Mend the nodes' clocks, and run `edgeward cluster accept-time`."
      - alert: EdgewardDiskSetAside
        expr: edgeward_disks_set_aside_total > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found its disk old or damaged"
          description: "It is being refilled. Its log says what was wrong. Check the device, prune, and restart the node to clear this."
      - alert: EdgewardDiskWentBack
        expr: edgeward_disks_gone_back_total > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} was started on an earlier state of its disk"
          description: "It catches up by itself if the other disks are current. Find out what put the disk back, and restart the node to clear this."
      - alert: EdgewardDiskOld
        expr: edgeward_disk_old == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.instance }} has gone back, and cannot catch up"
          description: "Partitions refuse unless most of their other disks are current. `edgeward status` says what to do."
      - alert: EdgewardRestartHeldUp
        expr: count(edgeward_awaited_peers_down > 0) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} nodes have restarted, and wait for a node that is down"
          description: "Their partitions may refuse until you act. `edgeward status` says which node to start, or which disks to vouch for."
      - alert: EdgewardAwaitingKeepers
        expr: edgeward_awaiting_keepers == 1 and edgeward_checking == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the nodes that know whether its disk is current"
          description: "Its log names them. Start them or mend their links, and restart no other node of its zone until then."
      - alert: EdgewardReplicaDamaged
        expr: increase(edgeward_damaged_replicas_total[1d]) > 0
        for: 0m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found a replica's stored state damaged"
          description: "Its log names the partition, whose leader sends the state again. Check the device."
      - alert: EdgewardReplicaForked
        expr: edgeward_replicas_forked > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} holds confirmed writes that their partitions have lost"
          description: "Too many disks were put back. Keep this node's disk, and run `edgeward forks list`."
      - alert: EdgewardReplicasDiffer
        expr: increase(edgeward_divergences_total[1d]) > 0
        for: 0m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} leads a partition whose replicas differed"
          description: "Its log names the partition, and who was outvoted. Check that host's memory. If nobody was, take a backup."
      - alert: EdgewardScrubbingPaused
        expr: edgeward_partitions_exposed > 0
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not looked for damage for a day"
          description: "It waits while its partitions are a member short. Bring that node back, or replace it."
      - alert: EdgewardSlowSync
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(edgeward_sync_seconds_bucket[5m]))) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over 10 ms at p99"
          description: "Every write waits for one. Look for a busy neighbour or a failing device."
      - alert: EdgewardOverloaded
        expr: rate(edgeward_overloads_total[5m]) + rate(edgeward_shed_requests_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses requests as overload"
          description: "Give it up to four cores, or add a node at its site."
      - alert: EdgewardBadLink
        expr: edgeward_peers_detoured > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches some peers only through other nodes"
          description: "A link or a firewall rule is bad. Requests that cross it take longer, and none fail."
      - alert: EdgewardPeersRefused
        expr: rate(edgeward_refused_peers_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing a peer"
          description: "Its log names the peer and the reason: a certificate, a cluster or a format."
      - alert: EdgewardConnectionFlood
        expr: rate(edgeward_unauthenticated_evictions_total[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is flooded with connections that do not authenticate"
          description: "Its log names the addresses. Block them at the firewall."
      - alert: EdgewardCertificateExpiring
        expr: (edgeward_certificate_expiry_seconds > 0) - time() < 14 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within two weeks"
          description: "`edgeward status` says which one, and what to do. If it is the node's own, it has failed to renew itself: run `edgeward cluster renew`."
      - alert: EdgewardAuthorityExpiring
        expr: min(edgeward_authority_expiry_seconds > 0) - time() < 180 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The certificate authority expires within half a year"
          description: "Replace it on every node and client, beginning with `edgeward certs init`."
  # These use the metrics of `edgeward backup schedule`, which must be scraped too.
  - name: edgeward-backup
    rules:
      - alert: EdgewardBackupTooOld
        expr: time() - edgeward_backup_last_complete_seconds > 2 * edgeward_backup_interval_seconds
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Keyspace {{ $labels.keyspace }} has had no complete backup for two intervals"
          description: "The log of `edgeward backup schedule` says why. If a zone is lost for good, `local` data goes back to the last backup."
      - alert: EdgewardBackupsNotRunning
        expr: absent(edgeward_backup_last_complete_seconds)
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "No backup schedule is being scraped"
          description: "Start `edgeward backup schedule`, and scrape its --metrics address."
      # This needs the metrics of `edgeward backup follow`. It also fires for a day after that has stopped.
      - alert: EdgewardTrailBehind
        expr: time() - max by (keyspace) (max_over_time(edgeward_trail_saved_until_seconds[1d])) > 120
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The continuous backup of {{ $labels.keyspace }} is over two minutes behind"
          description: "The log of `edgeward backup follow` and `edgeward status` say why. A zone that is lost now takes those writes with it."
