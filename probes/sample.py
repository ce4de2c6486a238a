"""Each second of the load: the disk's counters, and what each kind of thread has written."""
import collections, glob, json, os, sys, time
work = sys.argv[1]
while not (os.path.exists(work + "/log") and "starting the load" in open(work + "/log").read()): time.sleep(0.02)
began, threads, out = time.time(), {}, open(work + "/samples", "w")
for second in range(999):
    time.sleep(max(0, began + second - time.time()))
    disk = next(list(map(int, l.split()[3:])) for l in open("/proc/diskstats") if l.split()[2] == "vda")
    row = dict(w=disk[6] / 2e3, ios=disk[4] / 1e3, rd=disk[2] / 2e3, trim=disk[13] / 2e3, trimms=disk[14] / 10, fl=disk[15] / 100)
    if second % 10 == 0:
        for task in glob.glob("/proc/[0-9]*/task/*"):
            try: name = open(task + "/comm").read().strip()
            except OSError: continue
            if name.startswith(("log", "saver", "compac", "fjall")): threads[task] = name
    sums = collections.Counter()
    for task, name in threads.items():
        try: sums["@" + name] += int(open(task + "/io").read().split()[11]) / 1e6
        except (OSError, IndexError): pass
    print(json.dumps({**row, **sums}), file=out, flush=True)
