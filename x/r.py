#!/usr/bin/env python3
# r.py label binary scenario seconds seed [K=V env] [+set] [mem] [perf] [secs]
import sys,os,subprocess,time,glob,collections,tempfile,shutil,json
label,B,sc,secs,seed=sys.argv[1:6];rest=sys.argv[6:];secs=int(secs)
sets=[a[1:] for a in rest if a[0]=='+'];env=dict(a.split('=',1) for a in rest if a[0]!='+' and '=' in a)
d=tempfile.mkdtemp(dir='/dev/shm' if 'mem' in rest else '/var/tmp');o=tempfile.mkdtemp(dir='/dev/shm');t0=time.time()
g0=(lambda s:(s.f_blocks-s.f_bfree)*s.f_bsize/1e9)(os.statvfs('/var/tmp'))
def rd(p):
    try: return open(p).read()
    except OSError: return ''
import mmap,struct,array,random
kp=o+'/knobs';open(kp,'wb').write(bytes(4096));kf=open(kp,'r+b');km=mmap.mmap(kf.fileno(),4096);env['X_KNOBS']=kp
knob=lambda i,v:struct.pack_into('Q',km,8*i,v);cnt=lambda i:struct.unpack_from('Q',km,8*(64+i))[0]
V=[a[1:].split(':') for a in rest if a[0]=='@'];env={k:v for k,v in env.items() if k[0]!='@'}
lab=subprocess.Popen([B,'lab','run',f'scenarios/{sc}.toml','--duration',f'{secs}s','--seed',seed,'--out',o if 'memout' in rest else d+'/o','--data',d+'/n']+[x for s in sets for x in('--set',s)],stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True,env=dict(os.environ,**env))
said=''
while 'starting the load' not in said: said+=lab.stderr.readline() or sys.exit(said[-500:])
nodes=[int(p) for f in glob.glob(f'/proc/{lab.pid}/task/*/children') for p in rd(f).split()]
def sample():
    t={}
    for p in nodes+[lab.pid]:
        for k in glob.glob(f'/proc/{p}/task/*'):
            io=rd(k+'/io').split();s=rd(k+'/schedstat').split()
            if s: t[k]=(('L' if p==lab.pid else '')+rd(k+'/comm').strip(),[int(x) for x in s]+[int(io[11]) if io else 0])
    return time.time(),t,[int(x) for x in rd('/sys/block/vda/stat').split()],[int(x) for x in rd('/proc/stat').split()[1:9]]
if any('3=1' in v[1] for v in V): knob(9,1)
c31=lambda:[int(x) for x in rd('/proc/stat').split('\n')[os.cpu_count()].split()[1:9]]
du=lambda:(lambda s:(s.f_blocks-s.f_bfree)*s.f_bsize/1e9)(os.statvfs('/var/tmp'))
time.sleep(5);ga=du()-g0;a=sample();ca=c31();U=[[0,0,0] for v in V];rounds=int((secs-2)/(.75*len(V))) if V else 0
for r in range(rounds):
    for i in random.sample(range(len(V)),len(V)):
        ks=[[int(x) for x in w.split('=')] for w in V[i][1].split(',') if w]
        for k,v in ks: knob(k,v)
        time.sleep(.1);u=[cnt(0),cnt(1)];knob(0,1+i+100*r);time.sleep(.64);knob(0,0);U[i]=[U[i][0]+cnt(0)-u[0],U[i][1]+cnt(1)-u[1]]
        for k,v in ks: knob(k,0)
if not V: knob(0,1)
if 'blk' in rest: subprocess.run('sleep 8; perf record -m 1024 -a -e block:block_rq_issue -e block:block_rq_complete -o /dev/shm/blk.data sleep 3',shell=True,capture_output=True)
if 'perf' in rest: subprocess.run(f'perf record -a -F 499 -o /dev/shm/perf.data sleep 5',shell=True,capture_output=True)
time.sleep(max(0,a[0]+secs-1-time.time()));b=sample();gb=du()-g0;cb=c31();T=b[0]-a[0]
lab.stderr.read();lab.wait()
r=json.load(open((o if 'memout' in rest else d+'/o')+'/report.json'));f=r['figures'];g=f.get
print(f"{label} {'' if r['passed'] else 'FAILED '}w{g('local_write_p50_ms')}/{g('local_write_p99_ms')}/{g('local_write_p999_ms')} r{g('local_read_p99_ms')} site{g('worst_site_p99_ms')} reg{g('regional_write_p99_over_rtt_ms')} cpu{g('server_cpu_us_per_write'):.0f} sy{g('sync_p50_ms')}/{g('sync_p99_ms')} st{g('host_steal_percent')} el{g('elections')} bal{g('balanced_per_min')} f{g('failed_requests')} {time.time()-t0:.0f}s")
for t in r['traces'][:2]: print(' ',*[f"{k[:4]}{v:.1f}" for k,v in t['stages_ms'].items() if v>=.1],end=' |')
D=[(y-x)/T for x,y in zip(a[2],b[2])];C=[(y-x)/T/100 for x,y in zip(a[3],b[3])]
print(f" io{D[4]/1e3:.0f}k {D[6]/2e3:.0f}MB fl{D[15]:.0f}x{D[16]/max(D[15],1):.2f} dis{D[13]/2e3:.0f} us{C[0]+C[1]:.1f} sy{C[2]:.1f} irq{C[5]+C[6]:.1f} idle{C[3]+C[4]:.1f} GB{ga:.1f}-{gb:.1f}")
if 'th' in rest:
    G=collections.defaultdict(lambda:[0]*5);top=[]
    for k,(n,v) in b[1].items():
        v=[(y-x)/T for x,y in zip(a[1].get(k,(0,[0]*4))[1],v)]+[1]
        if n=='node': top.append(v[0]/1e7);n='lead' if v[0]>2e8 else 'spare'
        G[n]=[x+y for x,y in zip(G[n],v)]
    print(' ',*[f'{n}*{v[4]}:{v[0]/1e9:.1f}+{v[1]/1e9:.1f},{v[2]/1e3:.0f}k,{v[3]/1e6:.0f}MB' for n,v in G.items() if v[3]>5e6 or n=='lead'],'top',*[f'{x:.0f}' for x in sorted(top)[::-1][:22:3]],f"app/w{g('syncs_per_write')} late{g('lab_lateness_p99_ms')} turn{g('turn_p99_ms')}")
if 'secs' in rest:
    for k,n in(('local_write_p99_ms','p99'),): print(' ',n,*[f"{(s[k] or 0)/(10 if n=='MB/10' else 1):.0f}" for s in r['seconds'][5:5+secs]])
A=array.array('I',open(d+'/o/rows','rb').read() if os.path.exists(d+'/o/rows') else b'');X=sorted((A[j:j+20] for j in range(0,len(A),20)),key=lambda r:r[17]);q=lambda x,p:x[int(len(x)*p)][17]/1e3
for i,v in enumerate(V):
    x=[r for r in X if r[16]%100==1+i];R=collections.defaultdict(list)
    for r in x: R[r[16]//100].append(r)
    p=[q(R[r],.99) for r in range(rounds)];m=sorted(q(R[r],.5) for r in range(rounds))
    print(f' {v[0]} {m[len(m)//2]:.2f}/{sorted(p)[len(p)//2]:.1f}/{q(x,.99):.1f} ap{U[i][0]/rounds/640:.1f}x{U[i][1]/U[i][0]:.0f}:',*[f'{y:.0f}' for y in p])
if X and 'why' in rest:
    st=lambda r:(r[17]-sum(r[:16]),r[2],r[3]+r[4]+r[13],r[11],r[12],r[0]+r[1]+sum(r[5:11]));mid=X[len(X)*45//100:len(X)*55//100];mid=[sum(c)/len(mid) for c in zip(*map(st,mid))]
    N='lab link node sync repl other'.split();top=X[len(X)*99//100:];why=lambda r:N[max(range(6),key=lambda i:st(r)[i]-mid[i])];pc=lambda c,n:' '.join(f'{k}:{100*v/len(top):.0f}' for k,v in c.most_common(n))
    Bn=collections.defaultdict(list)
    for r in top: Bn[r[19]//20].append(r)
    wide={k:len({r[18]//3 for r in v}) for k,v in Bn.items()}
    print('  why',pc(collections.Counter(why(r)+('*' if wide[r[19]//20]>3 else '') for r in top),8),'| site',pc(collections.Counter(r[18] for r in top),3),'| ms',pc(collections.Counter(r[19]%1000//20*20 for r in top),3),'| at',*[f'{k/50:.1f}{why(v[-1])}{v[-1][17]//1000}z{wide[k]}:{100*len(v)/len(top):.0f}' for k,v in sorted(Bn.items(),key=lambda x:-len(x[1]))[:5]])
shutil.rmtree(d,ignore_errors=True);shutil.rmtree(o,ignore_errors=True);os.sync()
open('/tmp/figures','a').write(json.dumps([label,sc,f])+'\n')
