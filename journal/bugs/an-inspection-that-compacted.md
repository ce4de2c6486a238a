# `disk inspect` compacted the disk

**Who found it.** A tester.

**How it showed.** An inspection of over a second rewrote the engine's files. Run by root with a umask of 027, it left a disk that the node could not open.

**Cause.** Opening the engine started its compactor, which looks for garbage each second.

**Fix.** An inspection opens it with no compactor, and so does the clearing of leftovers.

**Test.** `an_inspection_starts_no_compactor`.

**What is left.** Opening the engine still deletes the files of a flush that a crash cut short, and moves stray files aside.
