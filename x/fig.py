import json,sys
r=json.load(open(sys.argv[1]))
def find(o):
    if isinstance(o,dict):
        if 'writes_per_s' in o and 'server_cpu_us_per_write' in o: return o
        for v in o.values():
            x=find(v)
            if x: return x
f=find(r)
ks="writes_per_s local_write_p50_ms local_write_p99_ms server_cpu_us_per_write lab_cores lab_lateness_p99_ms failed_requests turn_p99_ms sync_p99_ms".split()+sys.argv[2:]
print(' '.join(f"{k.replace('local_write_','').replace('server_','')}={f.get(k)}" for k in ks))
