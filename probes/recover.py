import sys, collections, glob
rows = sorted((l.split() for l in open(sys.argv[1] + "/recover")), key=lambda r: int(r[1]))
for a, b in (0, .05), (.45, .55), (.95, 1):
    part = rows[int(a * len(rows)):int(b * len(rows))]; c = collections.Counter()
    for r in part:
        for it in r[5:]: k, v = it.split("="); c[k] += int(v) / len(part)
    print(f"{sum(int(r[1]) for r in part) / len(part):.0f} =", *(f"{k} {v:.0f}" for k, v in c.items() if v >= 1), "via", *(f"{k}:{v}" for k, v in collections.Counter(f"{r[3]}>{r[4]}" for r in part).most_common(3)))
if len(sys.argv) > 2:
    t0, until, every = int(rows[0][0]), int(sys.argv[3]), int((sys.argv[4:] or [1])[0])
    print("turns backlog sweep timers place snap checkp evict scrub elect prevotes campaigns")
    for n in sys.argv[2].split(","):
        print("node", n)
        for i, l in enumerate(open(f"{sys.argv[1]}/n{n}")):
            t, rest = l.split(" ", 1)
            if -40 <= int(t) - t0 <= until and (i % every == 0 or "PEER" in l): print(int(t) - t0, rest, end="")
