#!/usr/bin/env python3
# Reads `perf script -F time,event,trace` of block_rq_issue and _complete.
import sys,re,collections
pend={};done=[]
for l in sys.stdin:
    m=re.match(r'\s*([\d.]+):\s+block:block_rq_(\w+): \S+ (\w+) (?:(\d+) )?\(\) (\d+) \+ (\d+)',l)
    if not m: continue
    t,e,k,_,s,n=m.groups();t=float(t)*1e3;key='F' if k[:2]=='FF' else (s,n)
    if n=='0' and key!='F': continue
    if e=='issue': pend[key]=(t,k,int(n)//2)
    elif key in pend: a,k,kb=pend.pop(key);done.append((a,t,k,kb))
done.sort();T=(done[-1][0]-done[0][0])/1e3;G=collections.defaultdict(list)
cls=lambda k,kb:k+('' if kb==0 else '4' if kb<=4 else '<64' if kb<64 else '<256' if kb<256 else 'big')
for a,t,k,kb in done: G[cls(k,kb)].append((t-a,kb))
for k,v in sorted(G.items()):
    v.sort();q=lambda p:f'{v[int(len(v)*p)][0]:.2f}'
    if len(v)/T>3: print(k,f'{len(v)/T:.0f}/s {sum(x[1] for x in v)/T/1e3:.0f}MB',q(.5),q(.9),q(.99),q(.999))
ends=sorted(x[1] for x in done);gaps=[(b-a,a,b) for a,b in zip(ends,ends[1:]) if b-a>1]
print('silent>1ms',len(gaps),f'{sum(g[0] for g in gaps)/T/10:.1f}%')
slow=[x for x in done if x[1]-x[0]>1.5];bins=collections.Counter(int(x[0]) for x in slow);al=collections.Counter(int(x[0]) for x in done)
print('slow',len(slow),'share slow in their ms',f'{sum(bins[b]**2/al[b] for b in bins)/max(1,len(slow)):.2f}')
W=collections.defaultdict(lambda:[0,0,[]])
for a,t,k,kb in done:
    w=W[int(a/10)];w[1 if 'D' in k else 0]+=kb;w[2].append(t-a)
S=collections.defaultdict(list)
for w in W.values(): S['D' if w[1] else min(int(w[0]/1500),6)*150]+=w[2]
print('by MB/s in 10ms',*[f'{k}:{len(v)*100//len(done)}%,{sum(v)/len(v):.2f},{sorted(v)[len(v)*99//100]:.1f}' for k,v in sorted(S.items(),key=lambda x:str(x[0]))])
