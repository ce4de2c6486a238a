"""Real nodes in network and mount namespaces of their own, for the scripts beside this file. Needs root."""

import atexit
import fcntl
import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time

EDGEWARD = os.path.abspath(os.environ.get("EDGEWARD", "target/release/edgeward"))
CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.time()


def failed(*error):
    sys.__excepthook__(*error)
    print("SET-UP FAILED:", error[1], flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


def isolate(limit=290):
    """Runs this script again in new namespaces, so that its ports and mounts end with it."""
    sys.excepthook = failed
    if not os.environ.get("NODES_ISOLATED"):
        sh("unshare", "-n", "-m", "true")
        os.environ["NODES_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B", *sys.argv])
    sh("ip", "link", "set", "lo", "up")
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")

    def give_up(*_):
        raise RuntimeError("it was stopped, or ran out of time")

    signal.signal(signal.SIGTERM, give_up)
    signal.signal(signal.SIGALRM, give_up)
    signal.alarm(limit)


def sh(*command):
    return subprocess.run([str(it) for it in command], check=True, capture_output=True, text=True).stdout


def say(*words):
    print("%6.1f s " % (time.time() - BEGAN), *words, flush=True)


def verdict(is_bug, words):
    atexit._run_exitfuncs()
    print("BUG:" if is_bug else "OK:", words, flush=True)
    os._exit(1 if is_bug else 0)


def until(condition, seconds, pause=0.1):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(pause)
    return result


class Cluster:
    """`zones` gives the number of one-node sites in each zone. Nodes are numbered from 0."""

    def __init__(self, zones, flags=(), faults=False):
        self.root = tempfile.mkdtemp(prefix="edgeward-disks-")
        self.flags, self.running, self.mounts, self.nodes = list(flags), {}, [], list(range(sum(zones)))
        self.sites, self.zone_of = [], []
        atexit.register(self.clean_up)
        text, node = 'cluster = "disks"\ndirectory_partitions = 4\n', 0
        for zone, sites in enumerate(zones):
            trips = ", ".join(f"z{other} = {30 + 10 * (zone - other)}" for other in range(zone))
            text += f'[[zones]]\nname = "z{zone}"\nround_trip_ms = {{ {trips} }}\n'
            for site in range(sites):
                addresses = f'peer_address = "127.0.0.1:{7100 + node}", client_address = "127.0.0.1:{7400 + node}"'
                text += f'[[zones.sites]]\nname = "z{zone}s{site}"\nnodes = [{{ id = {node}, {addresses} }}]\n'
                os.mkdir(self.home(node))
                self.sites.append(f"z{zone}s{site}")
                self.zone_of.append(zone)
                node += 1
        open(f"{self.root}/topology.toml", "w").write(text)
        self.common = ["--topology", f"{self.root}/topology.toml", "--secrets", f"{self.root}/secrets"]
        if faults:
            self.rules({})
            self.flags += ["--faults", f"{self.root}/rules.json"]

    def rules(self, nodes, cuts=()):
        with open(f"{self.root}/rules.new", "w") as file:
            json.dump({"delay_scale": 0.1, "zone_round_trip_us": 0, "nodes": nodes, "cuts": list(cuts)}, file)
        os.rename(f"{self.root}/rules.new", f"{self.root}/rules.json")
        for node, process in list(self.running.items()):
            if time.time() - process.began > 1:
                process.send_signal(signal.SIGHUP)

    def home(self, node):
        return f"{self.root}/n{node}"

    def data(self, node):
        return f"{self.root}/n{node}/data"

    def mount(self, path, *arguments):
        sh("mount", *arguments, path)
        self.mounts.append(path)

    def in_memory(self, mb=2048):
        for node in self.nodes:
            self.mount(self.home(node), "-t", "tmpfs", "-o", f"size={mb}m", "none")

    def on_ext4(self, mb, nodes=None):
        """Gives each node an ext4 file system on a loop device, whose image is in memory."""
        os.mkdir(f"{self.root}/images")
        self.mount(f"{self.root}/images", "-t", "tmpfs", "none")
        for node in nodes or self.nodes:
            sh("truncate", "-s", f"{mb}M", f"{self.root}/images/{node}")
            sh("mkfs.ext4", "-q", "-b", "4096", "-m", "0", f"{self.root}/images/{node}")
            self.mount(self.home(node), "-o", "loop", f"{self.root}/images/{node}")

    def cut_power(self, *nodes):
        """Shuts their file systems down unflushed, kills them, and mounts the file systems again."""
        for node in nodes:
            folder = os.open(self.home(node), os.O_RDONLY)
            assert os.fstat(folder).st_dev != os.stat(self.root).st_dev and self.home(node) in self.mounts
            fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
            os.close(folder)
        self.stop(*nodes)
        for node in nodes:
            assert until(lambda: subprocess.run(["umount", self.home(node)], capture_output=True).returncode == 0, 10)
            sh("mount", "-o", "loop", f"{self.root}/images/{node}", self.home(node))

    def found(self):
        sh(EDGEWARD, "init", *self.common, "--here", self.root + "/{node}/data", "--id=" + ",".join(map(str, self.nodes)))
        self.token = sh(EDGEWARD, "token", "create", "admin", "--access", "admin", *self.common[2:]).strip()
        self.start(*self.nodes)
        assert self.wait_whole(90), "the cluster never became whole"

    def start(self, *nodes, wrapper=(), flags=()):
        for node in nodes:
            with open(f"{self.root}/n{node}.log", "a") as log:
                command = [*wrapper, EDGEWARD, "node", "--id", str(node), *self.common, "--data", self.data(node)]
                process = subprocess.Popen(
                    [*command, "--plaintext", "--host", f"h{node}", *self.flags, *flags], stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            process.began = time.time()
            self.running[node] = process

    def stop(self, *nodes, how=signal.SIGKILL):
        processes = [self.running.pop(node) for node in nodes if node in self.running]
        for process in processes:
            process.send_signal(how)
        return [process.wait() for process in processes]

    def call(self, node, method, path, body=None, timeout=8, headers={}):
        """Returns the status and the reply. The status is 0 if none came."""
        connection = http.client.HTTPConnection("127.0.0.1", 7400 + node, timeout=timeout)
        try:
            body = json.dumps(body) if isinstance(body, dict) else body
            connection.request(method, path, body, {"authorization": f"Bearer {self.token}", **headers})
            reply = connection.getresponse()
            text = reply.read().decode()
            return reply.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, str(error)
        finally:
            connection.close()

    def must(self, node, method, path, body=None, seconds=30):
        replies = []
        ok = until(lambda: replies.append(self.call(node, method, path, body)) or replies[-1][0] == 200, seconds)
        assert ok, f"{method} {path}: {replies[-1]}"
        return replies[-1][1]

    def is_ready(self, node):
        return self.call(node, "GET", "/readyz")[0] == 200

    def wait_whole(self, seconds):
        return until(lambda: self.cli("status", "--check")[0] == 0, seconds, 0.5)

    def metric(self, node, name):
        found = re.search(rf"^edgeward_{name} (\S+)", str(self.call(node, "GET", "/metrics")[1]), re.M)
        return float(found[1]) if found else None

    def logged(self, node, pattern):
        return [line.rstrip() for line in open(f"{self.root}/n{node}.log", errors="replace") if re.search(pattern, line)]

    def remains(self, node):
        return [name for name in os.listdir(self.data(node)) if name.startswith("remains-")]

    def free_mb(self, node):
        room = os.statvfs(self.home(node))
        return room.f_bavail * room.f_frsize >> 20

    def cli(self, *arguments, node=None):
        nodes = list(self.running) if node is None else [node]
        where = ["--address", ",".join(f"127.0.0.1:{7400 + it}" for it in nodes), "--plaintext", "--token", self.token]
        done = subprocess.run([EDGEWARD, *arguments, *where], capture_output=True, text=True, stdin=subprocess.DEVNULL)
        return done.returncode, done.stdout + done.stderr

    def clean_up(self):
        self.stop(*list(self.running))
        for path in reversed(self.mounts):
            subprocess.run(["umount", "--lazy", path], capture_output=True)
        if logs := os.environ.get("LOGS"):
            os.makedirs(logs, exist_ok=True)
            for name in os.listdir(self.root):
                if name.endswith(".log"):
                    shutil.copy(f"{self.root}/{name}", logs)
        for _ in range(3):
            shutil.rmtree(self.root, ignore_errors=True)
