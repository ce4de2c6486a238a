"""What the conformance suite leaves out: the Python face of the SDK. It runs under `edgeward dev`."""

import inspect
import os
import pickle
import signal
import subprocess
import threading
import unittest

import edgeward
from edgeward import EdgewardError, TransferError, add, put


def command(*words: str) -> None:
    subprocess.run([os.environ["EDGEWARD"], *words], check=True, capture_output=True)


class Sdk(unittest.TestCase):
    def setUp(self) -> None:
        self.client = edgeward.connect(timeout=60)
        self.addCleanup(self.client.close)
        self.at = self.client.partition("local", self.id())

    def test_bytes_and_the_largest_integers_come_back_unchanged(self) -> None:
        self.at.transact([put(b"\xff\x00", b"\x80"), put("é", "", ttl=3600), add("n", -(2**63))])
        expected = {b"\xff\x00": b"\x80", "é".encode(): b"", b"n": str(-(2**63)).encode()}
        self.assertEqual(self.at.snapshot().items, expected)
        self.assertIsNotNone(self.at.get("é").expires_at_ms)
        self.assertIsNone(self.at.get("n").expires_at_ms)
        self.assertIsNone(self.at.get("other"))

    def test_each_condition_holds_or_is_named(self) -> None:
        version = self.at.put("k", "5").version
        holding = [edgeward.exists("k"), edgeward.absent("j"), edgeward.version_is("k", "==", version)]
        holding += [edgeward.value_is("k", "<", "6"), edgeward.integer_is("j", "<=", 0)]
        refused = self.at.transact([put("k", "6")], when=[*holding, edgeward.absent("k")])
        self.assertEqual((refused.applied, refused.failed_condition), (False, 5))
        actions = [edgeward.raise_to("k", 9), edgeward.get("k"), edgeward.delete("j"), edgeward.delete_range("")]
        raised, got, deleted, ranged = self.at.transact(actions, when=holding).results
        self.assertEqual((raised.max.value, got.got.item.value, deleted.existed), (9, b"9", False))
        self.assertEqual(ranged.deleted_range.count, 1)

    def test_items_cross_pages(self) -> None:
        keys = [b"k/%04d" % number for number in range(2100)]
        for first in range(0, len(keys), 100):
            self.at.transact(put(key, "") for key in keys[first : first + 100])
        self.assertEqual([it.key for it in self.at.items("k/")], keys)
        self.assertEqual([it.key for it in self.at.scan(end=keys[9], limit=2, reverse=True).items], keys[8:6:-1])
        self.assertEqual(self.at.count("k/", start=keys[100]).count, 2000)

    def test_a_partition_is_placed_expired_and_destroyed(self) -> None:
        self.assertEqual(self.at.create(self.client.site).zone, self.client.zone)
        self.assertEqual(self.at.pin(self.client.site).pinned, self.client.site)
        self.at.pin(None)
        self.assertIsNone(self.at.locate().pinned)
        self.at.put("k", "v")
        watch = self.at.watch()
        snapshot = watch.restart()
        self.at.expire(0.001)
        snapshot.apply(next(iter(watch)))
        self.assertEqual(snapshot.items, {})
        match = self.client.issue("local", [put("k", "v")], lifetime=3600).partition
        match.destroy()
        with self.assertRaises(EdgewardError) as caught:
            match.get("k")
        self.assertEqual(caught.exception.reason, "finished")

    def test_bad_input_is_refused_and_writes_nothing(self) -> None:
        calls = [
            (TypeError, lambda: self.at.put("k", 5)),
            (TypeError, lambda: self.at.transact([add("k", 1.5)])),
            (TypeError, lambda: self.at.transact([edgeward.exists("k")])),
            (TypeError, lambda: self.client.feed("local", "group", zones="europe")),
            (OverflowError, lambda: self.at.transact([add("k", 2**63)])),
            (ValueError, lambda: self.at.put("k", "v", ttl=-1)),
            (ValueError, lambda: self.at.put("k", "v", timeout=float("nan"))),
            (ValueError, lambda: edgeward.integer_is("k", "=>", 1)),
            (ValueError, lambda: self.client.trade([], decider=self.at)),
            (EdgewardError, lambda: self.at.put("k", "v", request_id="none")),
            (EdgewardError, lambda: self.at.put("k", b"0" * (20 << 20))),
            (EdgewardError, lambda: edgeward.connect(token="none")),
        ]
        for kind, call in calls:
            with self.subTest(inspect.getsource(call)), self.assertRaises(kind):
                call()
        self.assertEqual(self.at.read("k").version, 0)

    def test_errors_keep_their_fields_between_processes(self) -> None:
        with self.assertRaises(EdgewardError) as caught:
            self.client.partition("winter", "ada").get("k")
        copy = pickle.loads(pickle.dumps(caught.exception))
        self.assertEqual((copy.reason, copy.fate), ("no_such_keyspace", "refused"))
        self.assertIn("winter", str(copy))
        with self.assertRaises(TransferError) as missing:
            self.at.transfer("k", self.client.partition("local", "other"), "k")
        self.assertEqual(pickle.loads(pickle.dumps(missing.exception)).kind, "missing")

    def test_a_transfer_takes_another_key_as_text(self) -> None:
        self.at.put("sword", "+2")
        self.at.begin_transfer(self.at.get("sword"), self.at, "moved").finish(key="é")
        self.assertEqual(self.at.get("é").value, b"+2")

    def test_a_batch_comes_again_until_it_is_acknowledged(self) -> None:
        command("keyspace", "create", "fed", "--f-d", "0", "--f-z", "0")
        command("keyspace", "alter", "fed", "--feed", "tools")
        ada = self.client.partition("fed", "ada")
        ada.put("gold", "1")
        with self.client.feed("fed", "tools") as feed:
            first = feed.next()
            self.assertEqual([(it.event, it.edits[0].value) for it in first], [("change", b"1")])
            second = feed.next()
            feed.ack(first)
            third = feed.next()
            self.assertEqual([second, third], [first, first])
            feed.ack(third)
            self.assertRaises(TimeoutError, feed.next, timeout=0.01)
            ada.put("gold", "2")
            self.assertEqual([it.version for it in feed.next()], [first[0].version + 1])
        self.assertRaises(RuntimeError, feed.next)

    def test_another_thread_closes_a_worker_that_waits(self) -> None:
        timers = self.client.timers("local", "idle")
        threading.Timer(0.05, timers.close).start()
        self.assertRaises(RuntimeError, list, timers)

    def test_ctrl_c_and_a_close_end_a_wait(self) -> None:
        threading.Timer(0.05, signal.raise_signal, [signal.SIGINT]).start()
        self.assertRaises(KeyboardInterrupt, list, self.at.watch())
        watch = self.at.watch()
        threading.Timer(0.05, self.client.close).start()
        self.assertRaises(RuntimeError, list, watch)
        self.assertRaises(RuntimeError, self.at.get, "k")

    def test_a_forked_process_is_told_to_connect_again(self) -> None:
        if (child := os.fork()) == 0:
            try:
                self.assertRaisesRegex(RuntimeError, "fork", self.at.put, "k", "lost")
                edgeward.connect(timeout=60).partition("local", self.id()).put("k", "child")
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        self.assertEqual(self.at.get("k").value, b"child")
