"""nodes.py DIR [TENTHS_A_ROW FROM TO NODES...]: what the probes of some nodes counted, from the first wave of elections on."""
import collections, glob, sys
nodes = {f.rsplit("/n", 1)[1]: {int(l.split()[0]): {k: int(v) for k, v in (it.split("=") for it in l.split()[1:])} for l in open(f) if l.endswith("\n")} for f in glob.glob(sys.argv[1] + "/n*")}
won = collections.Counter()
for rows in nodes.values():
    for t, r in rows.items(): won[t] += r.get("won", 0) * (r.get("bl", 0) > 5000 and r["Gdark"] + r.get("visits", 0) >= 0)
start = min(int(open(sys.argv[1] + "/loss").read()), max(won))
step, first, last = map(int, sys.argv[2:5])
total = lambda n, key: sum(r.get(key, 0) for t, r in nodes[n].items() if start + first <= t < start + last)
chosen = []
for it in sys.argv[5:]:
    chosen.append(it if it.isdigit() else max((n for n in nodes if n not in chosen), key=lambda n: total(n, it)))
for n in chosen:
    print("node", n)
    keys = sorted({k for t, r in nodes[n].items() if start + first <= t < start + last for k in r})
    for key in keys:
        row = []
        for at in range(start + first, start + last, step):
            vs = [nodes[n][t].get(key, 0) for t in range(at, at + step) if t in nodes[n]] or [0]
            row.append(min(vs) // 100 if key == "Gwin" else min(vs) if key in ("Glimit", "Ggrant") else max(vs) if key[0] in "GM" else sum(vs) / step / 1000 if len(key) == 2 and key != "kb" else sum(vs))
        unit = 100 if max(row) >= 2000 else 1
        if max(row) >= (2 if len(key) == 2 else 8): print(key + "/100" * (unit > 1), *(f"{v / unit:.0f}" for v in row))
