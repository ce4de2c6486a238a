"""What the cases of overload share: a batched stream, bystanders' writes, and the nodes' figures."""

import json
import os
import socket
import struct
import threading
import time

from rig import Link, Rig, at, put, reason


class Stream:
    """The batched stream over WebSocket, as JSON."""

    def __init__(self, rig: Rig, n: int) -> None:
        self.socket = socket.create_connection((rig.host, 15000 + n), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket.sendall(
            b"GET /v1/stream HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\nupgrade: websocket\r\n"
            b"sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
            b"sec-websocket-protocol: edgeward.v1.json\r\n\r\n"
        )
        self.input = self.socket.makefile("rb")
        while self.input.readline().strip():
            pass
        self.send({"token": rig.token, "site": rig.site[n]})
        self.receive()

    def send(self, message: dict) -> None:
        data = json.dumps(message, separators=(",", ":")).encode()
        if len(data) < 126:
            size = bytes([128 + len(data)])
        else:
            size = b"\xfe" + struct.pack(">H", len(data)) if len(data) < 65536 else b"\xff" + struct.pack(">Q", len(data))
        self.socket.sendall(b"\x81" + size + bytes(4) + data)

    def receive(self) -> dict:
        parts = []
        while True:
            head = self.input.read(2)
            if len(head) < 2 or head[0] == 0x88:
                raise ConnectionError("the node closed the socket")
            size = head[1] if head[1] < 126 else int.from_bytes(self.input.read(2 if head[1] == 126 else 8), "big")
            parts.append(self.input.read(size))
            if head[0] & 0x80:
                return json.loads(b"".join(parts))

    def batch(self, method: str, bodies: list[dict]) -> list[dict]:
        """Sends the calls at once, and gives their replies in order."""
        self.send({"calls": [{"tag": tag, "timeout_ms": 20_000, method: it} for tag, it in enumerate(bodies, 1)]})
        replies: dict[int, dict] = {}
        while len(replies) < len(bodies):
            replies.update({it["tag"]: it for it in self.receive().get("replies", [])})
        return [replies[tag] for tag in sorted(replies)]


class Bystanders:
    """Writes ten times a second to each of six other partitions, and gives each write 2 s."""

    def __init__(self, rig: Rig) -> None:
        self.times_s: list[float] = []
        self.failed, self.is_on = 0, True
        names = {f"local/other-{it}": it % 3 for it in range(6)}
        for name, n in names.items():
            rig.txn(n, name, put("k", "v"))
        self.threads = [threading.Thread(target=self.write, args=(rig.link(n), name), daemon=True) for name, n in names.items()]
        for it in self.threads:
            it.start()

    def write(self, link: Link, name: str) -> None:
        while self.is_on:
            began = time.time()
            self.failed += reason(link.call("put", at(name, key="k", value="v"), 2000)) is not None
            self.times_s.append(time.time() - began)
            time.sleep(0.1)

    def stop(self) -> tuple[int, float, float]:
        """How many failed, their 90th percentile and the longest, in seconds."""
        self.is_on = False
        for it in self.threads:
            it.join()
        times_s = sorted(self.times_s)
        return self.failed, times_s[len(times_s) * 9 // 10], times_s[-1]


def cpu_s(rig: Rig, n: int) -> float:
    with open(f"/proc/{rig.procs[n].pid}/stat") as file:
        fields = file.read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
