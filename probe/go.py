#!/usr/bin/env python3
"""go.py BINARY SCENARIO [ENV=VALUE | key.path=value | +flag]...: one lab run with probes."""
import sys, os, subprocess, glob, json, time, re, threading, collections, ctypes, struct, shutil
binary, scenario, *rest = sys.argv[1:]
env = dict(os.environ, PROBE='1'); sets = []; flags = set()
for a in rest:
    if a[0] == '+': flags.add(a[1:])
    elif re.match(r'[A-Z_]+=', a): k, v = a.split('=', 1); env[k] = v
    else: sets += ['--set', a]
for f in glob.glob('/dev/shm/probe-*'): os.remove(f)
out = os.environ.get('OUTDIR', '/dev/shm/out')
data = os.environ.get('DATADIR', '/dev/shm/data')
p = subprocess.Popen([binary, 'lab', 'run', scenario, '--out', out, '--data', data, '--seed', env.get('SEED', '1')] + sets, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
lines = []; began = [None]; ended = [None]
def read():
    for l in p.stdout:
        lines.append(l.rstrip())
        if 'starting the load' in l: began[0] = time.time() + .5
        if 'reading everything' in l: ended[0] = time.time()
threading.Thread(target=read, daemon=True).start()
def nodes():
    r = {}
    for c in glob.glob('/proc/[0-9]*/cmdline'):
        try: a = open(c).read().split('\0')
        except OSError: continue
        if a[1:2] == ['node'] and '--id' in a: r[int(a[a.index('--id') + 1])] = int(c.split('/')[2])
    return r
def threads(pid):
    r = {}
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try: r[int(t.split('/')[-1])] = (open(t + '/comm').read().strip(), *map(int, open(t + '/schedstat').read().split()))
        except OSError: pass
    return r
libc = ctypes.CDLL(None, use_errno=True)
def setattr_(tid, policy, nice, slice_ns):
    libc.syscall(314, tid, ctypes.create_string_buffer(struct.pack('IIQiIQQQ', 48, policy, 0, nice, 0, slice_ns, 0, 0), 48), 0)
samples = []; pids = {}; perf = None
while p.poll() is None and not ended[0]:
    time.sleep(.5)
    if not began[0]: continue
    pids = pids or nodes()
    samples.append((time.time(), {n: threads(pid) for n, pid in pids.items() if n < 3}))
    if 'PERF' in env and not perf and time.time() > began[0] + float(env['PERF']):
        perf = subprocess.Popen(f"perf record -q {env.get('PERFARGS', '-F 4000')} -o perf.data -p {pids[int(env.get('PERFNODE', 0))]} -- sleep 3", shell=True)
    for ts in samples[-1][1].values():
        for tid, (name, *_) in ts.items():
            try: low = os.getpriority(os.PRIO_PROCESS, tid) > 0
            except OSError: continue
            if 'idle' in flags and low: setattr_(tid, 5, 5, 0)
            if 'batch' in flags and low: setattr_(tid, 3, 5, 20_000_000)
            if 'slice' in flags and not low: setattr_(tid, 0, 0, 100_000 if name == 'log' else 700_000)
p.wait(); time.sleep(.1)
print('##', ' '.join(rest))
try: rep = json.load(open(out + '/report.json'))
except OSError: print('\n'.join(lines[-15:])); sys.exit()
f = rep['figures']; r = lambda x: round(x, 1) if x < 1e9 else 'inf'
print('w/s', f.get('writes_per_s'), 'p50', r(f['local_write_p50_ms']), 'p99', r(f['local_write_p99_ms']), 'us', r(f['server_cpu_us_per_write']), 'fail', f['failed_requests'], 'steal', f['host_steal_percent'], 'lab', f['lab_cores'], f['lab_lateness_p99_ms'], 'sync99', f['sync_p99_ms'], 'late', f.get('fault_lateness_max_ms'), 'viol', f['violations'], *(f'{k}={r(f[k])}' for k in ['degraded_write_p50_ms', 'degraded_write_p99_ms', 'local_recovery_p99_ms', 'restart_to_serving_s', 'repair_s', 'handoffs_per_min', 'elections'] if f.get(k)))
short = lambda l: re.sub(r'(\d\.\d)\d', r'\1', l.replace('local_write_', '').replace(' + ', ' ').replace('replication', 'repl').replace('trace   ', ''))
if 'brief' not in flags or 'traces' in flags:
    for l in lines:
        if l.startswith('trace') or l.startswith('offered') or ('v' in flags and (l.startswith('phase') or 'writes/s' in l)): print(short(l))
if 'brief' in flags: shutil.rmtree(out, ignore_errors=True); sys.exit()
a, b = began[0] + f['steady_from_s'] + .5, began[0] + f['steady_until_s']
if 'FROM' in env: a, b = began[0] + float(env['FROM']), began[0] + float(env['UNTIL'])
ss = [s for s in samples if a <= s[0] <= b]
for n in map(int, env.get('NODES', '0').split(',')):
    rows = [json.loads(l) for l in open(f'/dev/shm/probe-{n}')] if os.path.exists(f'/dev/shm/probe-{n}') else []
    if 'series' in flags:
        print(f'n{n} s:busy/lead/maxms', ' '.join(f"{x['t']-began[0]:.0f}:{x['busy']}/{x['lead']//100}/{x['max'][0]//1000}" for x in rows[::int(env.get('EVERY', 4))] if x['t'] > began[0]))
    rows = [x for x in rows if a + 1 <= x['t'] <= b]
    if len(ss) > 1:
        dt = (ss[-1][0] - ss[0][0]) * 1e7; s0, s1 = ss[0][1][n], ss[-1][1][n]
        us = [(v[0], (v[1] - s0.get(t, (0, 0, 0, 0))[1]) / dt, (v[2] - s0.get(t, (0, 0, 0, 0))[2]) / dt) for t, v in s1.items()]
        print(f'n{n} run/wait%', ' '.join(f'{c[:6]}:{x:.0f}/{w:.0f}' for c, x, w in us if x > 1))
    if not rows: continue
    names = 'len cpu take pre bg post drain waves wall join jobs in'.split()
    for key, cnt in (('all', 'n'), ('slow', 'nslow')):
        c = sum(x[cnt] for x in rows)
        if c: print(f' {key} {c/len(rows):.0f}/s', ' '.join(f"{k} {sum(x[key][i] for x in rows)/c:.{1 if k=='waves' else 0}f}" for i, k in enumerate(names)), *(('busy', sum(x['busy'] for x in rows) // len(rows), 'apart', sum(x['apart'] for x in rows) * 100 // len(rows)) if key == 'all' else ()))
    print(' max', *max(x['max'] for x in rows))
if 'OUTDIR' not in os.environ: shutil.rmtree(out, ignore_errors=True)
