#!/bin/bash
[ -e ../start/probes.sh ] && exit 0
n=$(cat /tmp/round 2>/dev/null || echo 0); echo $((n+1)) >/tmp/round
new=${NEW:-$PWD/target/release/edgeward}; old=${OLD:-$PWD/../start/target/release/edgeward}
if [ $n = 0 ]; then
  mkdir -p /tmp/c; core=${CORE:-0}
  for seed in ${SEEDS:-576050248 7005 91001 2557902121 11 12 13}; do
    for arm in old NORATION,NOGRANT NORATION all; do
      bin=$new; [ $arm = old ] && bin=$old; o=/tmp/c/$arm-$seed
      SW=$arm taskset -c $core unshare --net --mount --pid --fork --mount-proc --kill-child bash -c "ip link set lo up; mount -t tmpfs none /dev/shm
        (while sleep 15; do grep -rH --include=log 'yet to replace' /dev/shm/c >$o.t; [ -s $o.t ] && mv $o.t $o.r; done) &
        timeout -s KILL ${LIMIT:-385} $bin lab run scenarios/chaos.toml --seed $seed --duration ${SECS:-240}s --data /dev/shm/c --out $o" >$o.log 2>$o.err &
      core=$((core+${STEP:-1}))
    done
  done; wait
  python3 - <<'P'
import re,glob,collections
for arm in 'old NORATION,NOGRANT NORATION all'.split():
    print(arm)
    for f in sorted(glob.glob(f'/tmp/c/{arm}-*.log')):
        o=f[:-4]; d=collections.defaultdict(lambda: collections.defaultdict(dict))
        try: L=open(o+'.r').read().splitlines()
        except OSError: L=[]
        for l in L:
            m=re.search(r'(n\d+)/log:.*-(\d+)T(\d+):(\d+):(\d+).*disks=\{(.*)\}',l)
            if m:
                for k,v in re.findall(r'(n[\w#]+): (\d+)',m[6]):
                    b=d[k][(int(m[2])*86400+int(m[3])*3600+int(m[4])*60+int(m[5]))//10]; b[m[1]]=max(b.get(m[1],0),int(v))
        at=lambda i:sum(sum(bs.get(min(bs)+i,{}).values()) for bs in d.values())
        log,err=open(f).read(),open(o+'.err').read()
        g=lambda k:(re.findall(k+r'=([\d.]+)',log) or ['?'])[-1]
        print(' ',o.rsplit('-',1)[1][:4],len(d),at(1),at(3),at(6),'un',g('unavailable_after_heal'),'v',g('violations'),'w',g('writes_per_s')[:4],'r',err.count('still refuses'),'H' if 'checking the history' in err else '')
P
else
  sw=NOHASTE; [ $n = 2 ] && sw=all; echo $sw
  SW=$sw bash loss.sh $new node-loss --duration 12s --set warm_up_s=10 --seed 7
fi
