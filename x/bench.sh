#!/bin/bash
# One run of the benchmark.
n=$(cat ../count 2>/dev/null || echo 0); echo $((n+1)) > ../count
ulimit -Sn $(ulimit -Hn)
export EDGEWARD=$(ls $PWD/target/*/release/edgeward) DATA=$PWD SETTLE=0.4 SLOT=0.8
whole() { $EDGEWARD lab run scenarios/peak.toml --out $PWD/out$n --data $PWD/data$n >/dev/null 2>err; python3 -c "
import json; f=json.load(open('out$n/report.json'))['figures']; print(*(f'{k}={f.get(k)}' for k in 'local_write_p50_ms local_write_p99_ms local_write_p999_ms local_read_p99_ms regional_write_p99_over_rtt_ms server_cpu_us_per_write elections violations failed_requests'.split()))" || tail -3 err; rm -rf data$n; }
case $n in
0) DETAIL=b650 python3 x/slots.py peak 7 b650 b500:7=500 b800:7=800 unread:15=2 fdatasync:19=1 far3:6=1000 far4:6=2000;;
1) whole; SETTLE=0.7 SLOT=0.6 DETAIL=new python3 x/slots.py quiet-zone 5 new old:19=1,8=2 fdatasync:19=1;;
2) whole;;
esac
exit 0
