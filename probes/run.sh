#!/bin/bash
# run.sh SIZE:SCENARIO:WHERE:SWITCHES:SEED:DURATION [flags]
IFS=: read -r size scenario where switches seed duration <<< "$1"; label=$1; shift
work=$(mktemp -d /dev/shm/city.XXXX); data=$work/data; [ "$where" = disk ] && data=$PWD/target/city-data
flags=(); step=2
case $size in
 small) step=1; flags=(--set warm_up_s=4 --set cluster.zones=4 --set 'cluster.nodes_per_site=[1]' --set partitions.big=0 --set partitions.count=3000 --set partitions.doomed=7000 --set load.writes_per_s=8000 --set load.hot_writes_per_s=800 --set moves.per_min=200 --set 'faults=[{kind="kill-one-per-other-zone",from=0,until=1},{kind="zone-outage",from=0.15,until=1}]');;
 short) step=1; flags=(--set 'faults=[{kind="kill-one-per-other-zone",from=0,until=1},{kind="zone-outage",from=0.3,until=1}]');;
 wipe) step=1; flags=(--set warm_up_s=5 --set partitions.count=100000 --set 'faults=[{kind="wipe",from=0.1,until=1,down_s=0.3}]');;
 node) step=1;;
 one) step=1; flags=(--set warm_up_s=4 --set cluster.zones=1 --set partitions.regional_share=0 --set partitions.big=0 --set partitions.count=2800 --set load.writes_per_s=9000 --set load.hot_writes_per_s=2000 --set moves.per_min=100 --set load.threads=3);;
 n9) step=1; flags=(--set warm_up_s=4 --set cluster.zones=3 --set cluster.small_neighbours=true --set partitions.big=0 --set partitions.count=6000 --set load.writes_per_s=18000 --set moves.per_min=400 --set load.threads=3);;
 mid) step=1; flags=(--set warm_up_s=4 --set cluster.zones=4 --set 'cluster.nodes_per_site=[1]' --set partitions.big=0 --set partitions.count=8000 --set partitions.doomed=6000 --set partitions.median_keys=8 --set load.writes_per_s=16000 --set load.hot_writes_per_s=3000 --set moves.per_min=400 --set load.threads=3 --set 'faults=[{kind="zone-outage",from=0.25,until=0.8}]');;
esac
began=$SECONDS
mkdir $work/probe; [ -z "$KEEP$TRACE" ] || export PROBE_DIR=$work/probe
PROBE=$switches timeout 260 ${EDGEWARD:-target/release/edgeward} lab run scenarios/$scenario.toml --seed ${seed:-770663818} ${duration:+--duration ${duration}s} "${flags[@]}" "$@" --out $work/out --data $data > $work/log 2>&1
python3 $(dirname $0)/show.py $work/out $step || tail -5 $work/log
[ ! -f $work/probe/recover ] || python3 $(dirname $0)/recover.py $work/probe
[ -z "$KEEP" ] || { rm -rf $KEEP; mkdir -p $KEEP; cp -r $work/probe $work/log $work/out $KEEP; }
rm -rf $work $data; echo "$label $((SECONDS - began))s"
