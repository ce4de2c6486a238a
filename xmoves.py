#!/usr/bin/env python3
"""Sums up a trace of moves: xmoves.py LOG REPORT [EXAMPLES]"""
import collections as C, json, sys
ev, sec = C.defaultdict(list), []
for l in open(sys.argv[1]):
    w = l.split(); w[0] = int(w[0])
    (sec if w[1] == '-' else ev[w[1]]).append(w)
N = int(sys.argv[3]) if len(sys.argv) > 3 else 0
rep = json.load(open(sys.argv[2])); f = rep['figures']
def q(v, *ps): v = sorted(v); return '/'.join(f'{v[min(len(v)-1,int(len(v)*p))]:.0f}' for p in ps) if v else '-'
for k, n in dict(local_write_p50_ms='w50', local_write_p99_ms='w99', near_move_p99_ms='near', near_move_write_p99_ms='nearw', follow_p99_s='fol', far_move_p50_rtts='far50', far_move_p99_rtts='far99', far_move_write_p99_over_rtt_ms='farw', regional_near_move_p99_rtts='reg', failed_moves='fm', failed_requests='fr', violations='viol', elections='el', sync_p99_ms='s99', syncs_per_write='spw', server_cpu_us_per_write='cpu', host_steal_percent='steal').items():
    if k in f: print(f'{n}={f[k]:.3g}' if isinstance(f[k], (int, float)) else f'{n}={f[k]}', end=' ')
print()
done = [w for v in ev.values() for w in v if w[3] in ('done', 'follow')]
t0 = min(w[0] for w in done); T = lambda w: (w[0] - t0) // 10_000_000
rules = C.defaultdict(C.Counter)
for v in ev.values():
    for w in v:
        if w[3] == 'start': rules[w[4]][max(-1, T(w))] += 1
        if w[3] in ('refused', 'directory') and T(w) >= 0: rules[w[3]][T(w)] += 1
print(*(f"{k}:{','.join(str(c[i]) for i in range(-1, 6))}" for k, c in rules.items() if k not in ('Move',)))
sec = [w for w in sec if w[0] >= t0]
by = C.defaultdict(list)
for w in sec: by[w[2]].append(w)
if len(by) >= 27:
    first = lambda n: int(n[1:]) % 3 == 0
    print('spare leaders/replicas', *(f"{sum(int(x[5]) for x in l)}/{sum(int(x[6]) for x in l)}" for i in range(6) for l in [[[w for w in v if T(w) == i][-1] for n, v in by.items() if not first(n) and any(T(w) == i for w in v)]]))
    top = sorted(by, key=lambda n: -max(int(w[4]) for w in by[n]))
    print('busy p50/max', *(f"{n}:{q([int(w[4]) for w in by[n]], .5, 1)}" for n in top[:4] + top[9:10]))
far, kinds, ex = C.defaultdict(list), C.Counter(), []
steps = C.defaultdict(list); near = C.defaultdict(list)
for p, v in ev.items():
    v.sort(key=lambda w: w[0])
    for w in v:
        if w[3] == 'done' and w[4] in ('FarMoveRtts', 'NearMove'):
            d, r = int(w[5]), int(w[6]); s = w[0] - d
            t = [x for x in v if s - 200 <= x[0] <= w[0] and x[3] != 'farwrite']
            at = lambda k: next((x[0] for x in t if x[3] == k), None)
            a = [s, at('start'), at('handoff'), at('leads'), w[0]]
            if w[4] == 'NearMove':
                if None not in a:
                    for i in range(4): near[i].append((a[i+1] - a[i]) / 1000)
                continue
            far[min(r // 1000, 134)].append(d / 1000)
            if None not in a and r == 40000:
                for i in range(4): steps[i].append((a[i+1] - a[i]) / 1000)
            if d > 3.5 * r:
                if None in a: k = 'other'
                else:
                    over = [a[1] - a[0] - r / 2, a[2] - a[1] - max(r, 60000), a[3] - a[2] - r / 2, a[4] - a[3]]
                    k = ['find', 'declare', 'handoff', 'answer'][over.index(max(over))]
                    if k == 'declare': k += 'E' if any(x[3:5] == ['declare', 'false'] for x in t) else 'L'
                kinds[k + ('+' if w[9] != '0' else '')] += 1
                ex.append((k, w, s, t))
print('far ms p50/90/99', *(f'{r}:{q(v, .5, .9, .99)}' for r, v in sorted(far.items())), 'n', sum(map(len, far.values())), 'over', dict(kinds))
print('40ms steps', *(q(v, .5, .9) for v in steps.values()), 'near steps', *(q(v, .5, .99) for v in near.values()))
fw = [(p, w) for p, v in ev.items() for w in v if w[3] == 'farwrite']
wk, wex = C.Counter(), []
for p, w in fw:
    d, r = int(w[4]), int(w[5])
    if d - r > 15000:
        t = [x for x in ev[p] if w[0] - d - 200 <= x[0] <= w[0] and x[3] != 'farwrite']
        k = w[7][0] + ('dir' if any(x[3] == 'directory' for x in t) else 'redir' if any(x[3] == 'redir' for x in t) else '') + ('>25' if d - r > 25000 else '')
        wk[k] += 1
        if d - r > 25000: wex.append((k, w, w[0] - d, t))
print('far writes', len(fw), 'over rtt p90/98/99', q([(int(w[4]) - int(w[5])) / 1000 for _, w in fw], .9, .98, .99), dict(wk))
fo = [(p, w) for p, v in ev.items() for w in v if w[3] == 'follow' and int(w[5]) > 9_000_000]
print('follows over 9 s', len(fo), 'refused', sum(any(x[3] == 'refused' and w[0] - int(w[5]) < x[0] < w[0] for x in ev[p]) for p, w in fo), 'rate>2', sum(float(w[6]) > 2 for _, w in fo))
fex = [('follow', w, w[0] - int(w[5]), [x for x in ev[p] if x[3] in ('start', 'refused', 'leads', 'follow') and t0 - 2e6 < x[0] <= w[0]]) for p, w in fo if int(w[5]) > 12e6]
for k, w, s, t in ex[:N] + wex[:N] + fex[:N]:
    print('--', k, *w[1:])
    for x in t: print(f'   {(x[0] - s) / 1000:.0f}', *x[2:])
