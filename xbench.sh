#!/bin/bash
# Each call runs the next variant with the candidate's binary.
root=$(cd "$(dirname "$0")"; pwd); n=$(cat /tmp/xcount 2>/dev/null || echo 0); echo $((n+1)) > /tmp/xcount
set -- "${@:n+1}"; rm -rf /dev/shm/x.log "$root/xout"; cd "$root"
X_SET=$1 X_LOG=/dev/shm/x.log timeout 170 ${BIN:-target/release/edgeward} lab run scenarios/rush-hour.toml --duration ${DUR:-60s} --out xout $EXTRA > /tmp/xsaid 2>&1
echo "== $1"; python3 xmoves.py /dev/shm/x.log xout/report.json 2>&1 || tail -c 900 /tmp/xsaid
python3 - <<'P'
import json
r = json.load(open('xout/report.json')); s = r['seconds']
print('sync max', *(round(max(x.get('longest_sync_ms', 0) for x in s[i:i+5])) for i in range(0, len(s), 5)), 'MB', *(round(sum(x.get('written_mb', 0) for x in s[i:i+10]) / 10) for i in range(0, len(s) - 9, 10)))
P
grep '^tenths.*p99' /tmp/xsaid | tr -s ' ' | head -1
