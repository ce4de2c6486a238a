import json, sys
r = json.load(open(sys.argv[1] + "/report.json")); f = r["figures"]; step = int(sys.argv[2])
names = dict(violations="viol", failed_requests_elsewhere="FAIL", local_write_p99_ms="healthy", worst_bystander_p99_ms="worst", later_bystander_p99_ms="later", affected_partitions="n", recovery_p50_ms="r50", recovery_p99_ms="r99", recovery_max_ms="rmax", local_recovery_p99_ms="lr99", repair_s="repair", outage_elections="el", host_steal_percent="steal", set_up_s="setup", fault_write_p99_ms="fault99", after_write_p99_ms="after99", fault_write_p50_ms="fault50", after_write_p50_ms="after50")
s = r["seconds"]; first = next((i for i, it in enumerate(s) if "bystander_p99_ms" in it), 0)
s = s[max(first - step, 0):]
for key, short, how, unit in [("bystander_p99_ms", "by", max, 1), ("longest_sync_ms", "sy", max, 1), ("elections", "el/100", sum, 100), ("handoffs", "ho/100", sum, 100), ("snapshot_mb", "mb", sum, 1), ("server_cores", "cpu", max, 1 if f["nodes"] > 20 else .1)]:
    print(short, *(f"{min(how(it.get(key, 0) for it in s[i:i + step]) / unit, 9999):.0f}" for i in range(0, len(s), step)))
print(*(f"{v}={f[k]:.4g}" for k, v in names.items() if k in f), str(r["failing_partitions"])[:200])
