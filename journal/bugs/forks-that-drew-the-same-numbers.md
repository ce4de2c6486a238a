# Forked workers made the same request IDs

**Who found it.** A tester.

**How it showed.** Four workers of a Python `multiprocessing` pool each connected again and added to a counter. Up to 342 of 800 acknowledged adds never applied.
Forked timer workers each got every timer. A child that let go of the inherited client sometimes hung.

**Cause.** IDs, move IDs and consumers' numbers came from the thread's generator, which a fork copies. Two equal writes in one millisecond then had one ID, and the second got the first's result.
The hang was the client's destructor, which took locks that the parent's thread had held at the fork.

**Fix.** Every number that must be unique is drawn from the system when it is needed (`api/random`). Seeding a generator at `connect` would have mended forks, but not an image that is taken after connecting.
TypeScript and C# drew 256 and 64 IDs ahead, and Go and TypeScript took move IDs and consumers' numbers from generators in memory. Those are gone too.
Node.js keeps OpenSSL's generator in memory, so TypeScript also mixes in its finest clock.

In Python every part of a client is an `Unforked`, which another process can neither use nor drop. The memory of names in `dial` is for each process, since a fork would wait for ever for a lookup that its parent had begun.

**Tests.** `Forks` in `sdk/python/tests/test_programs.py`, and `a_fork_does_not_need_the_locks_of_its_parent` in `dial`. No test resumes an image: that part is by reading.

**Cost.** One system call for each write.
