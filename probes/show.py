import json, sys
r = json.load(open(sys.argv[1] + "/out/report.json")); f = r["figures"]; step = int(sys.argv[2])
names = dict(violations="viol", failed_requests_elsewhere="FAIL", failed_requests="fail", local_write_p99_ms="healthy", worst_bystander_p99_ms="worst", later_bystander_p99_ms="later", affected_partitions="n", recovery_p50_ms="r50", recovery_p99_ms="r99", recovery_max_ms="rmax", local_recovery_p99_ms="lr99", repair_s="repair", outage_elections="el", host_steal_percent="steal", set_up_s="setup", fault_write_p99_ms="fault99", after_write_p99_ms="after99", cut_off_write_p99_ms="cut99")
s = r["seconds"]; first = next((i for i, it in enumerate(s) if "bystander_p99_ms" in it), 0)
first = max(first - 2 * step, 0); s = s[first:]
for it in s: it.setdefault("bystander_p99_ms", it.get("local_write_p99_ms", 0))
num = lambda v: v if isinstance(v, (int, float)) else 9999
rows = [("bystander_p99_ms", "by", max, 1), ("longest_sync_ms", "sy", max, 1), ("unrepaired", "unrep/100", max, 100), ("elections", "el/100", sum, 100), ("handoffs", "ho/100", sum, 100), ("snapshot_mb", "snap", sum, step), ("saved_mb", "saved", sum, step), ("server_cores", "cpu", max, 1 if f["nodes"] > 20 else .1)]
for key, short, how, unit in rows:
    print(short, *(f"{min(how(num(it.get(key, 0)) for it in s[i:i + step]) / unit, 9999):.0f}" for i in range(0, len(s), step)))
if sys.argv[3] == "disk":
    d = [json.loads(l) for l in open(sys.argv[1] + "/samples")][first:first + len(s) + 1:step]
    for key in d[0]:
        row = [max(0, b.get(key, 0) - a.get(key, 0)) / step for a, b in zip(d, d[1:])]
        if max(row) >= 2 and key in ("w", "trim", "@log-stock", "@saver"): print(key, *(f"{it:.0f}" for it in row))
print(*(f"{v}={num(f[k]):.4g}" for k, v in names.items() if k in f), str(r["failing_partitions"])[:200])
