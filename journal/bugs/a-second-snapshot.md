# The second snapshot that an operator tried passed the seal

**Who found it.** A model that tried to break [the last fix](a-seal-that-was-only-logged.md) on real nodes.

**How it showed.** Two snapshots were from before the hosts' last reboot. The first was put back and refused. The second was served, without a confirmed write.

**Cause.** The seal asked whether the note named an *earlier* run of its host. A name from another boot proved nothing, and the refused run had lowered the seal's position.

**Fix.** The burden is reversed. The note keeps the disk's last run on each of 63 hosts or boots, and a disk is old unless it has been through the sealed run.

| other option | why not |
|---|---|
| Keep the highest position until the disk is current | The second snapshot still passes once the first was vouched for, or was put back at a reboot |
| A flag in the seal once it has seen an old disk | It misses the second of those |

The tester's leads are mended too. The note has a checksum, and a damaged one gives no verdict. An unsealed run keeps the note's names. No seal is swept while its host has 1,024 or fewer.

**Tests.** In the disk's `seals`: `a_longer_log_from_before_a_reboot_is_behind_whatever_ran_in_its_place`, and all 4,096 stories of six snapshots, returns, moves and reboots, each against the truth. Both failed before.

**Cost.** A sound disk counts as old if it leaves a host, loses its note or runs `559070fa` elsewhere, and returns before that host reboots. It heals like any other.

**What is left.** A seal that `559070fa` wrote shows only a shorter log.
