"""A rig whose nodes each have their own secrets and release, and what an operator does to it."""

import collections
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from rig import BINARY, Rig, at

RELEASED = os.environ.get("RELEASED", "edgeward-559070fa")
Reply = dict[str, Any]


class Drill(Rig):
    """`shape` has, for each zone, the number of nodes at each of its sites. `head` opens the topology file."""

    def __init__(self, shape: list[list[int]], binary: str = BINARY, hosts: dict[int, str] | None = None, head: str = "") -> None:
        super().__init__(shape=shape, binary=binary, head=head)
        self.binaries: dict[int, str] = {}
        self.hosts = hosts or {}

    def found(self) -> None:
        super().found()
        for n in self.nodes:
            os.mkdir(own := f"{self.dir}/n{n}/secrets", 0o700)
            for name in ["ca.pem", "signing.pub", f"n{n}.pem", f"n{n}.key", "../topology.toml"]:
                shutil.copy(f"{self.dir}/secrets/{name}", own)

    def node_command(self, n: int) -> list[str]:
        own = ["--id", str(n)] + (["--host", self.hosts[n]] if n in self.hosts else [])
        return [self.binaries.get(n, self.binary), "node", "--secrets", f"{self.dir}/n{n}/secrets", *own]

    def data(self, n: int) -> str:
        return f"{self.dir}/n{n}/data"

    def log(self, n: int) -> str:
        with open(f"{self.dir}/n{n}/log", errors="replace") as file:
            return file.read()

    def stop(self, *nodes: int) -> None:
        self.kill(*nodes, how=signal.SIGTERM)

    def power_off(self, *nodes: int) -> None:
        """Kills the nodes, and removes the seals that they keep in their hosts' memory."""
        self.pause(*nodes)
        files = {it.resolve() for n in nodes for it in Path(f"/proc/{self.procs[n].pid}/fd").iterdir()}
        self.kill(*nodes)
        for it in files:
            if it.match("/dev/shm/edgeward-seal-*"):
                it.unlink()

    def wipe(self, n: int) -> None:
        shutil.rmtree(self.data(n))

    def show(self, *words: str, via: Sequence[int] = (), limit: int = 40) -> int | str:
        code, said = self.cli(*words, via=via, limit=limit)
        self.say("edgeward", *words, "->", code, *("\n           " + it for it in said.splitlines()[-6:]))
        return code

    def do(self, *words: str) -> None:
        assert self.show(*words) == 0, "a command of the set-up failed"

    def put(self, n: int, name: str) -> Reply:
        return self.call(n, "put", at(name, key="k", value="v"), ms=3000)

    def get(self, n: int, name: str) -> Reply:
        return self.call(n, "get", at(name, key="k"), ms=3000)

    def put_surely(self, n: int, name: str) -> None:
        self.surely(n, "put", at(name, key="k", value="v"))

    def until_ready(self, *nodes: int, limit: float = 60) -> bool:
        return within(limit, lambda: all(map(self.is_ready, nodes)))

    def is_ready(self, n: int) -> bool:
        link = self.link(n)
        try:
            link.http.request("GET", "/readyz")
            return link.http.getresponse().status == 200
        except OSError:
            return False
        finally:
            link.close()


def within(limit_s: float, has_happened: Callable[[], bool]) -> bool:
    end = time.time() + limit_s
    while not has_happened():
        if time.time() > end:
            return False
        time.sleep(0.05)
    return True


def each(work: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(32) as pool:
        return list(pool.map(work, items))


def words(reply: Reply) -> str:
    return "{reason} ({fate}): {message}".format_map({"fate": "unknown", **reply["error"]}) if "error" in reply else "ok"


def tally(replies: Iterable[Reply]) -> dict[str, int]:
    return dict(collections.Counter(map(words, replies)))
