"""The threads that were busiest with elections, and what they did."""
import collections, re, sys
C = collections.Counter
rows = [(m[1].strip(), m[2], float(m[3]), m[4]) for l in sys.stdin if (m := re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+ (.*)", l))]
t0 = rows[0][2]; slot = lambda r: int((r[2] - t0) * 10)
electing = C(r[1] for r in rows if re.search("election|acceptor|candidate", r[3])); top = [t for t, _ in electing.most_common(8)]
line = lambda name, part: print(name, *(C(map(slot, part))[i] for i in range(15)))
for comm, _ in C(r[0] for r in rows).most_common(5): line(comm, [r for r in rows if r[0] == comm])
for tid in top[:6]: line(tid, [r for r in rows if r[1] == tid])
for tid, _ in C(r[1] for r in rows if r[0].startswith("load")).most_common(3): line("load" + tid, [r for r in rows if r[1] == tid])
short = lambda s: "::".join(re.sub(r"edgeward_|::h[0-9a-f]{16}|[<>]|\{+closure.*", "", s).split("::")[-2:])[:34]
print(*(f"{s} {n}" for s, n in C(short(r[3]) for r in rows if r[1] in top).most_common(45)), sep="; ")
