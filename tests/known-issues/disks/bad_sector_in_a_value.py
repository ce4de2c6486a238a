"""A start does not mend one bad sector in a file of values, though that file has parity.

A partition with f_d = 0 holds one value of 200 KB. The nodes are stopped, one sector of the value is spoiled,
and they are started again, twice. With CONTROL=1 the sector is in one of the engine's tables.
"""

import glob
import json
import os
import time

from nodes import CONTROL, Cluster, isolate, say, until, verdict

isolate()
c = Cluster([3])
c.in_memory()
c.found()
assert c.cli("keyspace", "create", "lone", "--f-d", "0")[0] == 0
value = os.urandom(100000).hex()
node = c.must(0, "PUT", "/v1/kv/lone/ada/map", value)["leader"]


def read(name):
    return open(name, "rb").read()


def files(folder):
    return sorted(glob.glob(f"{c.data(node)}/disk/engine/{folder}/*"), key=os.path.getmtime)


def holders():
    return [it for it in files("blobs") if value[-100:].encode() in read(it)]


assert until(holders, 40), "the value was never saved"
time.sleep(2)
c.stop(*c.nodes)
name = files("tables")[-1] if CONTROL else holders()[0]
with open(name, "r+b") as file:
    file.seek(512 if CONTROL else read(name).index(value[100000:100100].encode()) // 512 * 512)
    file.write(os.urandom(512))
for _ in range(2):
    c.stop(*c.nodes)
    c.start(*c.nodes)

    def get():
        return c.call(0, "GET", "/v1/kv/lone/ada/map?timeout_ms=2000")

    until(lambda: get()[0] == 200, 40)
status, reply = get()
say(*c.logged(node, "mended|is damaged")[:1])
is_right = status == 200 and value in json.dumps(reply)
verdict(
    not is_right, "the sector was mended, and the value is read" if is_right else f"two starts mended nothing, and the read gets {reply}"
)
