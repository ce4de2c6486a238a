# A cluster whose addresses had all changed could not start

**Found by** a model that tested operations from outside (M7).

**How it showed.** The nodes dialled the old addresses for ever, and `cluster apply` needs a quorum.

**Cause.** Only the saved catalog's addresses were dialled.

**Fix.** Every fifth dial in a row of failures goes to the address in the node's own file. The handshake proves who is there, as always.

**Test.** Processes `membership::nodes_that_have_all_moved_meet_by_their_files`.

**Cost.** Where the file is outdated, one dial in five of a dead peer is wasted.
