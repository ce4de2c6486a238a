#!/usr/bin/env python3
"""w.py PERIOD CMD...: runs a lab command, and prints what its first three nodes do in each period."""
import subprocess,sys,time,os,re,urllib.request,collections,threading
period=float(sys.argv[1]); p=subprocess.Popen(sys.argv[2:],stderr=subprocess.PIPE,text=True)
t0=[None]; perf=os.environ.get('PERF')
def pump():
    for l in p.stderr:
        print(l.rstrip(),flush=True)
        if 'starting the load' in l: t0[0]=time.time()+.5
        if 'reading everything back' in l:
            t0[0]=None
            if os.environ.get('LOGS'):
                for n,(pid,_) in sorted(nodes().items()):
                    ls=[re.search(r'\d\d:(\d\d:\d\d\.\d).*?(starting|opened the disk.*records=\d+|new phase.*|stopped|much slower)',x) for x in open(f'/proc/{pid}/fd/2')]
                    print('LOG',n,' '.join(m[1]+re.sub('opened.*records=|new phase phase=','',m[2])[:7] for m in ls if m)[40:480])
            if os.environ.get('CUT'):
                for pid,_ in nodes(99).values(): os.kill(pid,9)
                p.kill()
def nodes(most=3):
    out={}
    for pid in filter(str.isdigit,os.listdir('/proc')):
        try:
            a=open(f'/proc/{pid}/cmdline').read().split('\0')
            if '--metrics-address' in a and int(open(f'/proc/{pid}/stat').read().rsplit(')')[1].split()[1])==p.pid and int(a[a.index('--id')+1])<most: out[int(a[a.index('--id')+1])]=(int(pid),a[a.index('--metrics-address')+1])
        except Exception: pass
    return out
def read(pid,addr):
    m=collections.defaultdict(float)
    for l in urllib.request.urlopen(f'http://{addr}/metrics',timeout=.7).read().decode().splitlines():
        if l[0]!='#': k,v=l.rsplit(' ',1); m[k.replace('edgeward_','')]=float(v)
    for t in os.listdir(f'/proc/{pid}/task'):
        try:
            s=open(f'/proc/{pid}/task/{t}/schedstat').read().split()
            m['T',t,open(f'/proc/{pid}/task/{t}/comm').read().strip()]=int(s[0])/1e7
        except OSError: pass
    m['at']=time.time(); return m
th=threading.Thread(target=pump); th.start(); last={}
def steal(): return [int(x) for x in open('/proc/stat').readline().split()[1:]]
s0=steal()
while p.poll() is None:
    time.sleep(period if t0[0] else .1)
    if not t0[0]: continue
    at=time.time()-t0[0]
    if perf and at>float(perf.split(',')[0]):
        _,n,secs,out=perf.split(','); perf=None
        subprocess.Popen(f"perf record -q -o {out} -F 999 {os.environ.get('PERFARGS','')} -p {nodes()[int(n)][0]} -- sleep {secs}",shell=True)
    for n,(pid,addr) in sorted(nodes().items()):
        try: m=read(pid,addr)
        except Exception as e: print(f'  {at:3.0f} n{n} -'); continue
        o=last.get(n,m); last[n]=m; dt=m['at']-o['at']
        if not dt: continue
        d=lambda k:(m[k]-o.get(k,0))/dt
        cpu=sorted(((d(k),k[2]) for k in list(m) if k[0]=='T' and isinstance(k,tuple)),reverse=True)
        mv=' '.join(f"{k[20:23]}{d(k):.0f}" for k in list(m) if isinstance(k,str) and k.startswith('moves_total') and d(k)>0)
        ex=' '.join(f'{s}{d(k):.0f}' for s,k in [('el','elections_total'),('ovl','overloads_total'),('fw','forwards_total'),('pr','page_reads_total')] if d(k)>0)
        print(f"  {at:3.0f} n{n} L{m['partitions_leading']:.0f} b{m['busy_microseconds']:.0f}/{m['nap_microseconds']:.0f}{'A'*int(m['connections_apart'])}{' SLOW'*int(m['slow'])} w{d('writes_total')/1e3:.0f}k t{d('turn_seconds_count'):.0f}x{1e6*d('turn_seconds_sum')/max(1,d('turn_seconds_count')):.0f} log{d('log_bytes_total')/1e6:.0f} sv{d('saved_bytes_total')/1e6:.0f} {mv} {ex} | {sum(c for c,_ in cpu):.0f}: "+' '.join(f'{k[:6]}{c:.0f}' for c,k in cpu if c>=3),flush=True)
th.join(); s1=steal(); print(f'steal {100*(s1[7]-s0[7])/(sum(s1[:8])-sum(s0[:8])):.1f}%')
