"""The SDK as programs really run it: with forks, signals, threads and asyncio. It runs under `edgeward dev`."""

import asyncio
import contextlib
import functools
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from socketserver import ThreadingTCPServer
from unittest import mock

import edgeward
from edgeward import EdgewardError, add, enqueue, messages

PATIENCE = 60


class Interrupted(BaseException):
    pass


def interrupt(*_: object) -> None:
    raise Interrupted


def command(*words: str) -> None:
    subprocess.run([os.environ["EDGEWARD"], *words], check=True, capture_output=True)


@contextlib.contextmanager
def handling(handler: Callable[..., object], after: float) -> Iterator[None]:
    """Handles SIGUSR1, and sends it `after` so long."""
    before = signal.signal(signal.SIGUSR1, handler)
    sender = threading.Timer(after, os.kill, [os.getpid(), signal.SIGUSR1])
    sender.start()
    try:
        yield
    finally:
        sender.join()
        signal.signal(signal.SIGUSR1, before)


def while_making(kind: type, handler: Callable[[], object]) -> contextlib.AbstractContextManager[object]:
    """Runs `handler` where a signal's would run, as the first object of this kind is made."""
    handlers, original = [handler], kind.__init__

    def make(self: object, *fields: object) -> None:
        if handlers:
            handlers.pop()()
        original(self, *fields)

    return mock.patch.object(kind, "__init__", make)


def add_and_draw(name: str) -> str:
    """Gives the random part of an ID."""
    with edgeward.connect(timeout=PATIENCE) as client:
        for _ in range(50):
            client.partition("local", name).transact([add("n", 1)])
        own = client.partition("local", f"{name}/{os.getpid()}")
        own.put("item", "")
        return own.begin_transfer(own.get("item"), own, "moved").id[-12:]


class Program(unittest.TestCase):
    def setUp(self) -> None:
        self.client = edgeward.connect(timeout=PATIENCE)
        self.addCleanup(self.client.close)
        self.at = self.client.partition("local", self.id())

    def backlog(self, count: int) -> tuple[edgeward.Watch, list[int]]:
        """A watch that has so many changes to give, and their versions."""
        self.at.put("k", "")
        watch = self.at.watch()
        watch.restart()
        return watch, [self.at.put("k", str(number)).version for number in range(count)]

    def take(self, watch: edgeward.Watch, last: int) -> list[int]:
        """All that it gives, up to a change that is made now."""
        versions, end = [], self.at.put("end", "").version
        while end not in versions:
            versions += [it.version for it in watch.next(timeout=PATIENCE).changes]
        return [it for it in versions if it <= last]


class Forks(Program):
    def test_workers_draw_numbers_of_their_own(self) -> None:
        self.at.put("n", "0")
        with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
            drawn = pool.map(add_and_draw, [self.id()] * 4, chunksize=1)
        self.assertEqual((len(set(drawn)), self.at.get("n").value), (4, b"200"))

    def test_a_pre_forking_servers_workers_let_go_of_a_busy_client(self) -> None:
        client, stop = edgeward.connect(timeout=PATIENCE), threading.Event()
        held = [client.partition("local", self.id()).watch(), client.timers("local", "forked"), client]
        del client

        def keep_busy() -> None:
            while not stop.is_set():
                self.at.get("k")

        with ThreadPoolExecutor(2) as pool:
            busy = [pool.submit(keep_busy) for _ in range(2)]
            try:
                for _ in range(300):
                    self.assertRaises(TimeoutError, held[1].next, timeout=0)
                    held[2].partition("local", self.id()).get("k")
                    self.assertEqual(self.in_a_fork(lambda: (self.client.close(), held[1].close(), held.clear())), 0)
            finally:
                stop.set()
                held[2].close()
        for it in busy:
            it.result()

    def in_a_fork(self, work: Callable[[], object]) -> int:
        if (child := os.fork()) == 0:
            signal.alarm(PATIENCE)
            try:
                work()
                os._exit(0)
            finally:
                os._exit(1)
        return os.waitpid(child, 0)[1]


class Watches(Program):
    def test_each_loop_goes_on_where_the_last_has_stopped(self) -> None:
        watch, written = self.backlog(10)
        self.at.put("later", "")
        given = [next(iter(watch)).version]
        self.at.put("later", "")
        for change in watch:
            given.append(change.version)
            break
        self.assertEqual(given + self.take(watch, written[-1]), written)

    def test_a_restart_drops_what_was_left(self) -> None:
        watch, _ = self.backlog(10)
        next(iter(watch))
        version = watch.restart().version
        self.assertEqual(self.take(watch, version + 1), [version + 1])

    def test_an_interruption_loses_no_change(self) -> None:
        watch, written = self.backlog(3)
        for call in watch.next, iter(watch).__next__:
            with while_making(edgeward.Change, interrupt):
                self.assertRaises(Interrupted, call)
        with while_making(edgeward.Snapshot, interrupt):
            self.assertRaises(Interrupted, watch.restart)
        self.assertEqual(self.take(watch, written[-1]), written)

    def test_a_storm_of_signals_loses_no_change(self) -> None:
        (watch, written), given, is_armed = self.backlog(300), [], False
        before = signal.signal(signal.SIGALRM, lambda *_: is_armed and interrupt())
        self.addCleanup(signal.signal, signal.SIGALRM, before)
        self.addCleanup(signal.setitimer, signal.ITIMER_REAL, 0)
        signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
        deadline, calm_at = time.monotonic() + PATIENCE, time.monotonic() + 2
        while written[-1] not in given and time.monotonic() < deadline:
            try:
                is_armed = time.monotonic() < calm_at
                for change in watch:
                    is_armed = False
                    given.append(change.version)
                    break
            except Interrupted:
                is_armed = False
        self.assertEqual(given, written)

    def test_a_handler_may_read_the_watch_that_it_interrupts(self) -> None:
        (watch, written), given = self.backlog(3), []
        with while_making(edgeward.Change, lambda: given.append(next(iter(watch)).version)):
            given.append(next(iter(watch)).version)
        self.assertEqual(given + self.take(watch, written[-1]), written)

    def test_threads_that_share_a_watch_get_each_change_once(self) -> None:
        watch, written = self.backlog(200)
        self.addCleanup(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(1e-6)
        with ThreadPoolExecutor(4) as pool:
            given = pool.map(lambda _: next(iter(watch)).version, written)
            self.assertEqual(sorted(given), written)

    def test_a_coroutine_gets_every_change(self) -> None:
        watch, _ = self.backlog(0)

        async def read() -> list[int]:
            given: list[int] = []
            while len(given) < 20:
                with contextlib.suppress(TimeoutError):
                    given += [it.version for it in (await asyncio.to_thread(watch.next, timeout=0.001)).changes]
            return given

        async def run() -> None:
            given, *written = await asyncio.gather(read(), *(asyncio.to_thread(self.at.put, "k", "") for _ in range(20)))
            self.assertEqual(given, sorted(it.version for it in written))

        asyncio.run(run())


class Workers(Program):
    def test_timers_outlast_a_loop_and_an_interruption(self) -> None:
        self.at.transact([enqueue("left", str(number), delay=0) for number in range(5)])
        with self.client.timers("local", "left", lease=3600) as timers:
            with while_making(edgeward.Timer, interrupt):
                self.assertRaises(Interrupted, timers.next)
            given = [next(iter(timers))]
            while len(given) < 5:
                given += timers.next(timeout=PATIENCE)
        self.assertEqual(sorted((it.payload, it.attempt) for it in given), [(b"%d" % it, 1) for it in range(5)])

    def test_a_handler_closes_what_it_interrupts(self) -> None:
        command("keyspace", "create", "quiet", "--f-d", "0", "--f-z", "0")
        command("keyspace", "alter", "quiet", "--feed", "tools")
        feed, timers = self.client.feed("quiet", "tools"), self.client.timers("quiet", "idle")
        handlers = [(feed, lambda *_: (feed.ack([]), feed.close())), (timers, lambda *_: timers.close())]
        for source, handler in [*handlers, (self.client.timers("quiet", "idle"), lambda *_: self.client.close())]:
            with source, handling(handler, after=0.05):
                self.assertRaises(RuntimeError, list, source)

    def test_a_refusal_of_the_old_token_is_not_raised_with_a_new_one(self) -> None:
        with edgeward.connect(timeout=PATIENCE) as client:
            client.set_token(os.environ["EDGEWARD_TOKEN"][:-8] + "A" * 8)
            timers, watch = client.timers("local", "renewed"), client.partition("local", self.id()).watch()
            self.assertRaises(EdgewardError, timers.next)
            with contextlib.suppress(TimeoutError, EdgewardError):
                watch.next(timeout=0)
            self.assertRaises(EdgewardError, client.partition("local", self.id()).get, "k")
            client.set_token(os.environ["EDGEWARD_TOKEN"])
            self.at.transact([enqueue("renewed", "", delay=0)])
            self.assertEqual(len(timers.next(timeout=PATIENCE)), 1)
            watch.next(timeout=PATIENCE)


class Writes(Program):
    def test_an_interrupted_write_has_its_id(self) -> None:
        with while_making(messages.WriteResponse, interrupt), self.assertRaises(Interrupted) as caught:
            self.at.transact([add("n", 1)])
        self.assertEqual(caught.exception.fate, "unknown")
        self.assertEqual(self.at.transact([add("n", 1)], request_id=caught.exception.request_id).results[0].sum, 1)

    def test_an_interrupted_issue_has_its_id(self) -> None:
        def issue(**repeat: str) -> edgeward.Issued:
            return self.client.issue("local", [add("n", 1)], lifetime=3600, **repeat)

        with mock.patch("edgeward.client.Issued", side_effect=Interrupted) as first, self.assertRaises(Interrupted) as caught:
            issue()
        again = issue(request_id=caught.exception.request_id, birth_zone=self.client.zone)
        self.assertEqual(again.partition.name, first.call_args.args[0].name)

    def test_a_refused_write_has_no_id(self) -> None:
        for write in self.client.partition("winter", "ada").destroy, lambda: self.client.issue("winter", [], lifetime=9):
            with self.assertRaises(EdgewardError) as caught:
                write()
            self.assertEqual((caught.exception.fate, caught.exception.request_id), ("refused", ""))

    def test_a_write_whose_client_is_closed_has_its_id(self) -> None:
        loses_answers = threading.Event()
        with relays(loses_answers) as routes, edgeward.connect(timeout=PATIENCE, routes=routes) as client:
            client.partition("local", self.id()).put("k", "")
            loses_answers.set()
            threading.Thread(target=lambda: (self.until(lambda: self.at.get("n")), client.close())).start()
            with self.assertRaises(EdgewardError) as caught:
                client.partition("local", self.id()).transact([add("n", 1)])
        self.assertIsInstance(caught.exception, RuntimeError)
        self.assertEqual(caught.exception.fate, "unknown")
        self.assertEqual(self.at.transact([add("n", 1)], request_id=caught.exception.request_id).results[0].sum, 1)

    @unittest.skipUnless(sys.platform == "linux", "it reads /proc")
    def test_a_closed_client_keeps_no_thread_or_socket(self) -> None:
        def owned() -> set[str]:
            connections = {line.split()[9] for line in Path("/proc/net/tcp").read_text().splitlines()}
            files = {os.path.realpath(it).rpartition("[")[2][:-1] for it in Path("/proc/self/fd").iterdir()}
            return {*os.listdir("/proc/self/task"), *(files & connections)}

        before = owned()
        with edgeward.connect(timeout=PATIENCE) as client:
            at = client.partition("local", self.id())
            watch = at.watch()
            watch.next()
            self.assertGreaterEqual(len(owned() - before), 2)
        self.until(lambda: owned() <= before)
        self.assertRaises(RuntimeError, watch.next)

    def until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)


@contextlib.contextmanager
def relays(loses_answers: threading.Event) -> Iterator[dict[str, str]]:
    """Gives the routes through which a client's connections can be made to lose what the nodes say."""

    def copy(source: socket.socket, sink: socket.socket, loses: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(b"" if loses.is_set() else data)
            sink.shutdown(socket.SHUT_RDWR)

    def carry(address: str, client: socket.socket, *_: object) -> None:
        with socket.create_connection(address.rsplit(":", 1)) as node:
            threading.Thread(target=copy, args=(node, client, loses_answers)).start()
            copy(client, node, threading.Event())

    with contextlib.ExitStack() as servers:
        routes = {}
        for address in os.environ["EDGEWARD_ADDRESS"].split(","):
            server = servers.enter_context(ThreadingTCPServer(("127.0.0.1", 0), functools.partial(carry, address)))
            threading.Thread(target=server.serve_forever).start()
            servers.callback(server.shutdown)
            routes[address] = f"127.0.0.1:{server.server_address[1]}"
        yield routes
