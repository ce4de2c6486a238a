# `scripts/check-deploy` runs these with promtool.
rule_files: [alerts.yml]
tests:
  - name: a backup that stops is reported after two intervals and a quarter of an hour
    interval: 1m
    input_series:
      - { series: 'edgeward_backup_last_complete_seconds{keyspace="local"}', values: 0x200 }
      - { series: 'edgeward_backup_interval_seconds{keyspace="local"}', values: 3600x200 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 130m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 140m
        exp_samples: [{ labels: '{alertname="EdgewardBackupTooOld"}', value: 1 }]
      # The schedule's process ends after 200 minutes.
      - expr: 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 240m
        exp_samples: [{ labels: '{alertname="EdgewardBackupsNotRunning"}', value: 1 }]
  - name: a recorder that dies is reported
    interval: 1m
    input_series:
      - { series: 'edgeward_trail_saved_until_seconds{keyspace="local"}', values: 0+60x10 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="EdgewardTrailBehind"})', eval_time: 11m, exp_samples: [] }
      - expr: 'count(ALERTS{alertname="EdgewardTrailBehind", alertstate="firing"})'
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a nearly full partition is reported although its leader moves
    interval: 1m
    input_series:
      - { series: 'edgeward_fullest_partition_percent{instance="a"}', values: 69x9 71x2 0x9 }
      - { series: 'edgeward_fullest_partition_percent{instance="b"}', values: 0x12 71x9 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="EdgewardPartitionNearlyFull"})', eval_time: 9m, exp_samples: [] }
      - expr: 'count(ALERTS{alertname="EdgewardPartitionNearlyFull", alertstate="firing"})'
        eval_time: 16m
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a wait after a power cut is one alert for the whole cluster
    interval: 5s
    input_series:
      - { series: 'edgeward_awaited_peers_down{instance="a"}', values: 0x11 1x30 }
      - { series: 'edgeward_awaited_peers_down{instance="b"}', values: 0x11 2x30 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertname="EdgewardRestartHeldUp"})', eval_time: 30s, exp_samples: [] }
      # Rules are evaluated once a minute here.
      - expr: 'count(ALERTS{alertname="EdgewardRestartHeldUp", alertstate="firing"})'
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 1 }]
