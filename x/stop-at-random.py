"""Runs the lab on one zone, and stops each of its own nodes at random for up to MS, a third to a half of the time."""
import subprocess,sys,os,time,random,signal,threading,json,glob
b,out,ms=sys.argv[1],sys.argv[2],float(sys.argv[3])/1e3
sets='cluster.zones=1 cluster.nodes_per_site=[1] partitions.count=3750 partitions.regional_share=0 partitions.big=0 load.writes_per_s=11000 load.threads=3 moves.per_min=0'.split()
p=subprocess.Popen([b,'lab','run','scenarios/peak.toml','--seed','5','--duration','15s','--data','/dev/shm/d','--out',out]+[x for s in sets for x in('--set',s)],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True)
for l in p.stderr:
    if 'starting the load' in l: break
else: sys.exit(l)
pids=[int(c) for t in glob.glob(f'/proc/{p.pid}/task/*/children') for c in open(t).read().split()]
def j(pid):
    r=random.Random(pid);time.sleep(4);end=time.time()+16
    while time.time()<end:
        os.kill(pid,signal.SIGSTOP);time.sleep(r.uniform(0,ms));os.kill(pid,signal.SIGCONT);time.sleep(r.uniform(0,ms))
ts=[threading.Thread(target=j,args=(i,)) for i in pids];[t.start() for t in ts];p.stderr.read();p.wait()
f=json.load(open(out+'/report.json'))['figures'];print(os.path.basename(b),len(pids),{k:f[k] for k in 'writes_per_s failed_requests elections local_write_p50_ms local_write_p99_ms server_cores turn_p99_ms'.split()})
