#!/bin/bash
# run.sh JOB...: each call runs the next job
[ -d probes ] || exit 0
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/turn; jobs=("$@"); job=${jobs[$n]}; [ -n "$job" ] || exit 0
IFS=: read -r limit scen envs args <<<"$job"; ulimit -Sn $(ulimit -Hn); rm -rf /dev/shm/lab /dev/shm/kinds /tmp/lab /tmp/fleet/j
env $envs timeout -s KILL $limit unshare --pid --fork --mount-proc --kill-child python3 probes/probe.py j ${BIN:-target/release/edgeward} scenarios/$scen.toml $args > /tmp/out 2>&1
echo "$job"; grep -v '^ *$' /tmp/out | sed 's/\[ */[/; s/ s\]/]/; s/_per_/\//g; s/recovery/rec/g; s/local_write/lw/g; s/_ms=/=/g; s/failed_requests/failed/g; s/degraded/dg/g' | cut -c1-${W:-900}
echo p99: $(awk '/writes\/s/{print $1":"int($(NF-3))"/"$(NF-1)}' /tmp/fleet/j/log | cut -c1-16)
grep -i "violat\|panic\|cannot\|unavailable" /tmp/fleet/j/log | head -3 | cut -c1-150
