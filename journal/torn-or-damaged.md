# Telling a torn tail from a damaged one

**The problem.** After a restart the last batch of the log may be unreadable. If a power cut tore
it, nobody was told it was saved, and it must be cut: a zone that loses power has to come back by
itself. If it rotted, it was acknowledged, and cutting it silently breaks a promise. One checksum
per batch cannot tell the two apart (Protocol-Aware Recovery calls this entanglement).

**Options.** The first two were rejected on paper.

- *A commit mark, synced after each batch.* It decides the question, but doubles the syncs, and the
  54 nodes of a machine share about 35,000 a second.
- *A checksum per sector, over zeroed segments.* A flipped bit now differs from an unwritten sector.
  But a zeroed sector, a common way for disks and file systems to fail, still reads as "never
  written", and recycled segments would have to be zeroed again, doubling the bytes written.
- *Every sector is always sound.* New segments are filled with checksummed blanks, and each sector is
  stamped with the position of its batch. An unwritten sector is then a *sound sector with an
  earlier stamp*, which neither rot nor zeros can forge, and a recycled segment needs no cleaning at
  all. It costs 16 bytes in 512. We chose this.

Whole files can vanish too, and a log without its last file looks merely short. Two rules close
that: a segment is not written until its successor exists, and the newest batch is never cut. Each
batch also records how many checkpoints the engine has, and each save how far the log was synced, so
neither half can go back in time alone.

**Results** (`EDGEWARD_EFFORT=20`).

| test | outcome |
|---|---|
| 200,000 simulated crashes, in recovery too | 71,626 left a torn tail; none was called damage, nothing confirmed was lost |
| 100,000 simulated disks with flipped bytes, or zeroed, truncated or deleted segments | 84,072 reported damage; the rest read back exactly |
| 6,400 corruptions of real files (label, log and engine) | 4,648 reported; the rest read back exactly |

We then took out eight safeguards, one at a time. The tests caught seven: erasing a torn batch's
sectors, the two rules above, syncing a new segment's name, the engine's tally, the check of its
manifest, and the comparison of file times. They missed the directory sync at the start of recovery.
That one matters only while the segment thread lags behind the writer, and the simulated disk has no
threads.

**Wrong guess.** The first test that killed a real process failed, and looked like a lost
checkpoint. The test had assumed a checkpoint at every third record, but a kill can fall between a
record and its checkpoint. It now demands the last checkpoint that the process confirmed.

**What is left.** A drive that confirms the last write and drops it looks exactly like a power cut.
Only peers can catch that; `docs/storage.md` lists the limits.
