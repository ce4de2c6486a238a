#!/usr/bin/env python3
# probe.py TAG BIN SCENARIO [lab args]: runs the lab, and samples threads in each phase
import sys,os,subprocess,time,glob,collections,threading,json,re
tag,binary,scen=sys.argv[1:4]; out=f'/tmp/fleet/{tag}'; os.makedirs(out,exist_ok=True)
p=subprocess.Popen([binary,'lab','run',scen,'--out',out,'--data',os.environ.get('DATA','/dev/shm/lab'),'--seed',os.environ.get('SEED','5')]+sys.argv[4:],stderr=subprocess.STDOUT,stdout=subprocess.PIPE,text=True)
def pids():
    r=[]
    for d in glob.glob('/proc/[0-9]*'):
        try:
            if b'node\0--id' in open(d+'/cmdline','rb').read(): r.append(int(d[6:]))
        except OSError: pass
    return sorted(r)
def snap(ps):
    c=collections.defaultdict(lambda:[0,0,0])
    for q in ps:
        for t in glob.glob(f'/proc/{q}/task/*'):
            try:
                n=open(t+'/comm').read().strip(); s=open(t+'/schedstat').read().split()
            except OSError: continue
            n=re.sub(r'[-\d]+$','',n)
            c[n][0]+=int(s[0]); c[n][1]+=int(s[2]); c[n][2]+=1
    return c
def isfirst(q):
    c=open(f'/proc/{q}/cmdline','rb').read().split(b'\0'); i=int(c[c.index(b'--id')+1])
    return i%3==0 if os.environ.get('CITY') else i%12 in (0,5,9)
def phase(name,delay,secs):
    time.sleep(delay); allp=pids(); f=[q for q in allp if isfirst(q)]; o=[q for q in allp if q not in f]
    threading.Thread(target=part,args=(name+'-other',o,allp,secs),daemon=True).start(); part(name,f,allp,secs)
def part(name,ps,allp,secs):
    ps=ps[::max(1,len(ps)//60)|1]
    if not ps: return
    a,la,t=snap(ps),snap([p.pid]),time.time()
    if name in os.environ.get('PERF','').split(','):
        subprocess.run(f'perf record -q -a -C {",".join(map(str,os.sched_getaffinity(0)))} -F 499 {os.environ.get("G","")} -o {out}/{name}.perf -- sleep {secs}',shell=True)
    else: time.sleep(secs)
    b,lb,t=snap(ps),snap([p.pid]),time.time()-t; n=len(ps)
    rss=sum(int(open(f'/proc/{q}/statm').read().split()[1])-int(open(f'/proc/{q}/statm').read().split()[2]) for q in ps if os.path.exists(f'/proc/{q}'))*4/1024/n
    sv=os.statvfs('/dev/shm')
    line=(f'## {name}: anon {rss:.0f}MB shm {(sv.f_blocks-sv.f_bfree)*4096/1e6/len(allp):.0f}MB lab {sum(lb[k][0]-la[k][0] for k in lb)/1e9/t:.2f} cores; '+'; '.join(f'{k}x{b[k][2]/n:.0f} {(b[k][0]-a[k][0])/1e7/t/n:.2f}% {(b[k][1]-a[k][1])/t/n:.0f}/s' for k in b if b[k][1]-a[k][1]>t*n*1.5))
    k=collections.Counter()
    for q in ps:
        try:
            for l in open(f'/dev/shm/kinds/{q}'):
                a,b_=l.rsplit(' ',1); k[a]+=float(b_)/n
        except (OSError,ValueError): pass
    print(line+'\n   '+'; '.join(f'{a} {v:.1f}' for a,v in k.most_common(int(os.environ.get('TOP',40)))),flush=True)
os.makedirs('/dev/shm/kinds',exist_ok=True)
log=open(out+'/log','w')
for l in p.stdout:
    log.write(l); log.flush()
    if l.startswith('[') or 'rror' in l: print(l[:200],end='',flush=True)
    for key,args in (('creating',('create',3,5)),('idling',('idle',float(os.environ.get('IDLE',9)),5)),('starting the load',('load',float(os.environ.get('LOAD',8)),5))):
        if key in l: threading.Thread(target=phase,args=args,daemon=True).start()
    if os.environ.get('STOP','\0') in l: p.terminate()
p.wait()
try:
    f=json.load(open(out+'/report.json'))['figures']
    pat=os.environ.get('FIG','set_up|idle_cpu|^elections|recovery_p99|^local_write_p|failed_req|violations|per_write|cores|^writes_per_s|degraded_write|stolen|busy|lost')
    print(' '.join(f'{k}={v:.4g}' for k,v in f.items() if re.search(pat,k) and isinstance(v,(int,float))))
except OSError: pass
