#!/bin/bash
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; n=${N:-$n}
B=${B:-target/release/edgeward}; ulimit -Sn $(ulimit -Hn)
lab() { s=$1; shift; rm -rf /dev/shm/plog /dev/shm/o; timeout 200 $B lab run $s --seed 1 --out /dev/shm/o $X "$@" > /tmp/log 2>&1; }
fig() { python3 x/fig.py /dev/shm/o/report.json "$@" | sed 's/writes_per_s/w/; s/_ms//g; s/cpu_us_per_write/cpu/; s/lab_lateness_p99/late/; s/failed_requests/fail/; s/lab_cores/lab/; s/ sync_p99=[^ ]*//'; }
sed '/^\[steps\]/,$d' scenarios/capacity.toml > /tmp/fixed.toml
case $n in
0) for r in ${RATES:-200000 300000}; do
   for v in A=1 WL=0 IONAP=250 _RJEM_MALLOC_CONF=tcache_nslots_small_max:200,tcache_max:65536 _RJEM_MALLOC_CONF=narenas:8; do
     (export $v; lab /tmp/fixed.toml --duration 5s --set warm_up_s=2 --set load.writes_per_s=$r); echo -n "${v: -12} "; fig; done; done; grep "^trace" /tmp/log | cut -c1-170;;
1) lab scenarios/capacity.toml --set load.writes_per_s=${FIRST:-110000} --set steps.factor=1.35 --set steps.step_s=2 --set steps.etcd=false; grep "^offered\|passed\|FAILED" /tmp/log | tr -s ' ' | cut -c1-160;;
2) for v in A=1 BUSY=99999999; do (export $v; lab scenarios/peak.toml --duration 10s --data /tmp); echo -n "$v parted=$(grep -c ' 1' /dev/shm/plog) "; fig; done
   lab scenarios/stadium.toml --duration 20s; awk '/writes\/s/ && $1 % 10 == 0' /tmp/log | tr -s ' '; grep "^met\|^MISS\|^trace.*write_p99" /tmp/log | tr -s ' ' | cut -c1-170; fig handoffs_per_min forwarded_percent;;
esac; true
