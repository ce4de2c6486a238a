#!/bin/bash
# loss BIN SCENARIO ARGS
bin=$1; sc=$2; shift 2; o=$(mktemp -d -p /dev/shm)
(while sleep 1; do grep -rh --include=log 'went silent\|new fault rules.*cuts=[1-9]' $o/d >$o/t 2>/dev/null; [ -s $o/t ] && mv $o/t $o/l; done) & p=$!
$bin lab run scenarios/$sc.toml --data $o/d --out $o/o "$@" >$o/log 2>$o/err; kill $p
python3 - $o <<'P'
import sys,json,re
o=sys.argv[1]
r=json.load(open(o+'/o/report.json')); f=r.get('figures',r)
print(' '.join(f"{k}={f[k]:.4g}" for k in 'affected_partitions recovery_p50_ms local_recovery_p99_ms recovery_p99_ms healthy_write_p99_ms peers_lost_per_min total_elections failed_requests_elsewhere server_cores host_steal_percent violations'.split() if f.get(k) is not None))
T=lambda l:(lambda m:int(m[1])*3600+int(m[2])*60+float(m[3]))(re.search(r'T(\d+):(\d+):([\d.]+)Z',l))
L=open(o+'/l').read().splitlines(); t0=min(T(l) for l in L if 'rules' in l)
print('cut',round((max(T(l) for l in L if 'rules' in l)-t0)*1e3),'silent',sorted(round((T(l)-t0)*1e3) for l in L if 'silent' in l and T(l)>t0-5)[:24])
P
grep '^trace' $o/log | cut -c1-200 | tail -n ${TRACES:-0}; rm -rf $o
