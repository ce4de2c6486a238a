# A new directory could lie on one unnamed machine

**Who found it.** A model that listed the losses which the manual admits.

**How it showed.** In the simulator, a zone of one site was founded with its directory on the three nodes of one machine. Once other machines had named themselves, clients made partitions whose entries only that machine had.

**Cause.** A founding group waits until it is spread only if its hosts are known to be one. The directory was exempt from the wait for names, like the root, although no name needs it.

**Fix.** A part of the directory that survives no zone takes no first write while a member that shares a site with another has no name.
A first attempt held its lookups too, as for a known host. The client then timed out, where it had been told which node lacks a name.

**Test.** `a_directory_whose_hosts_have_no_names_takes_no_write`.

**Cost.** With one or two zones of under three sites, a founder that dies unnamed holds up its parts of the directory until it starts or is replaced.

## What cannot be mended

**The root** takes the names, so it must commit before any is known. It holds only the catalog, of which every node keeps a copy.

**Below level 4,** containers record their names unless that leaves a zone too few hosts. So a group stays on one machine only while the zone has fewer machines than members, or a node runs a release that names nothing.
No placement survives that machine. Refusing would stop a running cluster in the middle of an upgrade (P105).

**Hosts that are untrue.**

1. Three virtual machines run on three physical ones.
2. They run on one.

Each has its own machine ID, boot ID and addresses, and no byte that a node can read differs. Refusing in both would refuse every virtual machine.
Nodes that are given different names on one kernel could tell by their boot ID. But that is how a topology is tried on one machine, and only the operator can have meant it.
