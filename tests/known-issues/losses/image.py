"""Saves a stopped process as a hypervisor saves a machine, and resumes it from that. Linux on x86-64, as root.

The image has its writable memory, its threads' registers, and the files of its volume and its seal. Sockets stay as they
are, so a connection that has been used since breaks, as it would after a real resume.
"""

import ctypes
import glob
import os
from collections.abc import Iterator

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
GET_REGS, SET_REGS, GET_SET, SET_SET, SEIZE, INTERRUPT, DETACH = 12, 13, 0x4204, 0x4205, 0x4206, 0x4207, 17
XSTATE, ALL_CHILDREN, PAGE = 0x202, 0x40000000, 4096


def trace(request: int, thread: int, address: int | None = None, data: object = None) -> None:
    assert libc.ptrace(request, thread, address, data) == 0, (request, os.strerror(ctypes.get_errno()))


def seize(pid: int) -> list[int]:
    threads = [int(it) for it in os.listdir(f"/proc/{pid}/task")]
    for it in threads:
        trace(SEIZE, it)
        trace(INTERRUPT, it)
        os.waitpid(it, ALL_CHILDREN)
    return threads


def writable(pid: int) -> list[list[int]]:
    rows = [line.split() for line in open(f"/proc/{pid}/maps")]
    return [[int(it, 16) for it in row[0].split("-")] for row in rows if row[1].startswith("rw")]


def used_pages(pid: int) -> Iterator[int]:
    """Those that are present or swapped. The rest read as zeros."""
    with open(f"/proc/{pid}/pagemap", "rb", 0) as table:
        for start, end in writable(pid):
            flags = os.pread(table.fileno(), (end - start) // PAGE * 8, start // PAGE * 8)[7::8]
            yield from (start + PAGE * i for i, it in enumerate(flags) if it >> 6)


class Image:
    def __init__(self, pid: int, volume: str) -> None:
        self.pid, self.volume, self.threads = pid, volume, {}
        for it in seize(pid):
            plain, wide = ctypes.create_string_buffer(27 * 8), ctypes.create_string_buffer(16384)
            span = (ctypes.c_size_t * 2)(ctypes.addressof(wide), len(wide))
            trace(GET_REGS, it, None, plain)
            trace(GET_SET, it, XSTATE, span)
            self.threads[it] = plain, wide, span
        self.ranges = writable(pid)
        with open(f"/proc/{pid}/mem", "rb", 0) as memory:
            self.pages = {it: os.pread(memory.fileno(), PAGE, it) for it in used_pages(pid)}
        opened = {os.path.realpath(it) for it in glob.glob(f"/proc/{pid}/fd/*")}
        seals = [it for it in opened if it.startswith("/dev/shm/") and os.path.isfile(it)]
        self.files = {it: open(it, "rb").read() for it in self.on_volume() + seals}
        for it in self.threads:
            trace(DETACH, it)

    def on_volume(self) -> list[str]:
        return [os.path.join(top, it) for top, _, names in os.walk(self.volume) for it in names]

    def resume(self) -> None:
        threads = seize(self.pid)
        assert set(threads) == set(self.threads), "its threads have changed"
        since = [it for it in used_pages(self.pid) if it not in self.pages and any(a <= it < b for a, b in self.ranges)]
        with open(f"/proc/{self.pid}/mem", "r+b", 0) as memory:
            for address, page in [*self.pages.items(), *((it, bytes(PAGE)) for it in since)]:
                os.pwrite(memory.fileno(), page, address)
        for it in set(self.on_volume()) - set(self.files):
            os.remove(it)
        for path, content in self.files.items():
            with open(path, "r+b") as file:
                file.write(content)
                file.truncate()
        for it, (plain, _, span) in self.threads.items():
            trace(SET_REGS, it, None, plain)
            trace(SET_SET, it, XSTATE, span)
        for it in threads:
            trace(DETACH, it)
