# An import made expired partitions live for ever, and stopped half way at a limit

**Found by** a model that tested the recovery tools from outside.

**How it showed.** Of 3,000 partitions whose deadlines fell during an import, about 1,400 kept their keys and had no expiry. A file whose last key had 1,025 bytes was half imported.

**Cause.** The expiry was set before the keys. The partition expired, and the keys revived it. The check of a file only parsed it.

**Fix.** A partition has at least a minute while its keys are written, and then gets its true expiry. If it had keys already, a write near the deadline depends on one of those.
Setting the expiry only afterwards was rejected, since a kill in between would leave none. Parsing checks the sizes of names, keys and values.

That [undid clients' changes](an-import-reset-an-expiry.md), and was replaced.

**Tests.** `recovery::imports`.

**Cost.** One more call for a partition with under a minute left. A killed import leaves such a partition up to a minute more.
