#!/bin/bash
# run.sh SIZE:SCENARIO:WHERE:SWITCHES:SEED:DURATION [flags]
IFS=: read -r size scenario where switches seed duration views <<< "$1"; label=$1; shift
work=$(mktemp -d /dev/shm/city.XXXX); data=$work/data; [ "$where" = disk ] && data=$PWD/target/city-data
flags=(); step=2
case $size in
 small) step=1; flags=(--set warm_up_s=4 --set cluster.zones=4 --set 'cluster.nodes_per_site=[1]' --set partitions.big=0 --set partitions.count=3000 --set partitions.doomed=7000 --set load.writes_per_s=8000 --set load.hot_writes_per_s=800 --set moves.per_min=200 --set 'faults=[{kind="kill-one-per-other-zone",from=0,until=1},{kind="zone-outage",from=0.15,until=1}]');;
 short) step=1; flags=(--set 'faults=[{kind="kill-one-per-other-zone",from=0,until=1},{kind="zone-outage",from=0.3,until=1}]');;
 wipe) step=1; flags=(--set warm_up_s=5 --set partitions.count=100000 --set 'faults=[{kind="wipe",from=0.1,until=1,down_s=0.3}]');;
 node) step=1; flags=(--set warm_up_s=8);;
 full) flags=(--set warm_up_s=10);;
 one) step=1; flags=(--set warm_up_s=4 --set cluster.zones=1 --set partitions.regional_share=0 --set partitions.big=0 --set partitions.count=2800 --set load.writes_per_s=9000 --set load.hot_writes_per_s=2000 --set moves.per_min=100 --set load.threads=3);;
 n9) step=1; flags=(--set warm_up_s=4 --set cluster.zones=3 --set cluster.small_neighbours=true --set partitions.big=0 --set partitions.count=6000 --set load.writes_per_s=18000 --set moves.per_min=400 --set load.threads=3);;
 mid) step=1; flags=(--set 'cluster.node_args=["--repair-after-s=8"]' --set warm_up_s=4 --set cluster.zones=4 --set 'cluster.nodes_per_site=[2]' --set partitions.big=0 --set partitions.count=7000 --set partitions.doomed=10000 --set load.writes_per_s=14000 --set load.hot_writes_per_s=3000 --set moves.per_min=400 --set load.threads=3 --set 'faults=[{kind="kill-one-per-other-zone",from=0,until=1},{kind="zone-outage",from=0.125,until=0.85}]');;
esac
began=$SECONDS
if [[ $switches =~ perf([0-9.]+) ]]; then
  (until grep -qs 'starting the load' $work/log; do sleep 0.02; done; sleep ${BASH_REMATCH[1]}; perf record -q -a -F 997 -o $work/perf -- sleep 1.5) >/dev/null 2>&1 &
fi
mkdir $work/probe
if [[ $switches =~ loss=([0-9]+) ]]; then
  export PROBE_DIR=$work/probe
  (until grep -qs 'starting the load' $work/log; do sleep 0.02; done; echo $(($(date +%s%1N) + 5 + ${BASH_REMATCH[1]})) > $work/probe/loss) &
fi
python3 $(dirname $0)/sample.py $work & sampler=$!
PROBE=$switches timeout 260 ${EDGEWARD:-target/release/edgeward} lab run scenarios/$scenario.toml --seed ${seed:-770663818} ${duration:+--duration ${duration}s} "${flags[@]}" "$@" --out $work/out --data $data > $work/log 2>&1
kill $sampler
python3 $(dirname $0)/show.py $work $step $where || tail -5 $work/log
grep -E '^trace.*p99' $work/log | tail -2 | cut -c7-; grep -E '^(UNANS|FAILED|VIOL)' $work/log | head -${FAILS:-0} | cut -c1-250
[ ! -f $work/perf ] || perf script -i $work/perf -F comm,tid,time,ip,sym 2>/dev/null | python3 $(dirname $0)/flat.py
[ ! -f $work/probe/loss ] || for view in ${VIEWS:-${views//\// }}; do python3 $(dirname $0)/nodes.py $work/probe ${view//,/ }; done
[ -z "$KEEP" ] || { rm -rf $KEEP; mkdir -p $KEEP; cp -r $work/probe $work/log $work/out $work/samples $KEEP; }
rm -rf $work $data; echo "$label $((SECONDS - began))s"
