#!/usr/bin/env python3
"""ab.py A B [lab args]: the even zones run one build and the odd ones the other, and then they swap. Prints B's CPU over A's."""
import sys,os,subprocess,time,re,json,shutil
A,B,*rest=sys.argv[1:];R=[]
for even,odd in((A,B),(B,A)):
    open('/dev/shm/w','w').write(f'#!/bin/bash\n[[ "$*" =~ --id\\ ([0-9]+) ]] && ((BASH_REMATCH[1] / 9 % 2)) && exec {odd} "$@"\nexec {even} "$@"\n');os.chmod('/dev/shm/w',0o755)
    p=subprocess.Popen([A,'lab','run','scenarios/peak.toml','--seed','1','--duration','10s','--binary','/dev/shm/w','--out','/dev/shm/o','--data','/tmp/abd',*rest],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
    for l in p.stdout:
        if 'starting the load' in l: break
    L=subprocess.run("cat $(find /dev/shm/o /tmp/abd -name log -type f 2>/dev/null) /dev/null | grep '^X n' | sort -u -k2,2 | head -3",shell=True,capture_output=True,text=True).stdout
    print(L.replace('\n',' | '),end='')
    def cpu():
        s=[0,0]
        for pid in filter(str.isdigit,os.listdir('/proc')):
            try:
                m=re.search(r'node --id (\d+)',open(f'/proc/{pid}/cmdline').read().replace('\0',' '))
                if m: s[int(m[1])//9%2]+=sum(int(open(f'/proc/{pid}/task/{t}/schedstat').read().split()[0]) for t in os.listdir(f'/proc/{pid}/task'))
            except OSError: pass
        return s
    time.sleep(4);a=cpu();time.sleep(10);b=cpu();R.append([y-x for x,y in zip(a,b)]);p.communicate()
    f=json.load(open('/dev/shm/o/report.json'))['figures'];shutil.rmtree('/dev/shm/o');shutil.rmtree('/tmp/abd',ignore_errors=True)
    print([round(x/1e10,2) for x in R[-1]],*(f[k] for k in('local_write_p50_ms','local_write_p99_ms','server_cpu_us_per_write','host_steal_percent','balanced_per_min')),end='; ')
print(os.path.basename(B),'over',os.path.basename(A),round((R[0][1]/R[0][0]*R[1][0]/R[1][1])**.5,3))
