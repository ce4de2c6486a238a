c=${PWD##*/}; echo >>/tmp/$c.n; n=$(wc -l </tmp/$c.n); ulimit -Sn $(ulimit -Hn)
for j in $(cut -d'|' -f$n <<<"$JOBS"); do s=${j%:*} b=${j#*:} l=$c; x=
[ $s != capacity ] || { l=candidate; x="--data /dev/shm/d --set steps.etcd=false --set steps.nats=false"; }
t=$SECONDS; timeout 400 /tmp/$l.$b lab run ../$l/scenarios/$s.toml --binary /tmp/$c.$b --seed $n --out o $x $X >log 2>&1
echo -n "$j seed=$n $((SECONDS-t))s "; python3 - <<'P' || tail -2 log | cut -c-200
import json,re
r=json.load(open('o/report.json'));f=r['figures'];s=r['scenario']
K='host_steal_percent local_write_p50_ms local_write_p99_ms server_cpu_us_per_write failed_requests elections '+{
'peak':'local_write_p999_ms local_read_p99_ms sync_p99_ms worst_site_p99_ms regional_write_p99_over_rtt_ms',
'rush-hour':'sync_p99_ms failed_moves near_move_p99_ms follow_p99_s far_move_p99_rtts far_move_write_p99_over_rtt_ms',
'zone-loss':'failed_requests_elsewhere recovery_p99_ms recovery_max_ms bystander_p99_ms worst_bystander_p99_ms later_bystander_p99_ms repair_s',
'capacity':'sustained_writes_per_s max_writes_per_s overloaded_share_of_max'}[s]
print('ok' if r['passed'] else 'FAILED '+str(r['violations'])[:250],*(re.sub('local_|_ms|_per_.*|_percent|server_|host_|_requests','',k)+f'={f[k]:g}' for k in K.split() if f.get(k) is not None))
P
rm -rf o /dev/shm/d; sync; done
