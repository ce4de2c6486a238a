# A revoked token worked at a node that nobody could dial

**Found by** a model that looked for hangs from outside.

**How it showed.** A firewall dropped connections to one node's peer port. It looked healthy, and 40 s after a revocation the token still wrote through it.

**Cause.** Catalogs go on the bulk lane, which only a sender dials. And only a node that was starting turned clients away for an old catalog.

**Fix.** While a bulk link's dials fail, its frames go with the commit lane's. That also lets partitions move against such a firewall.
A node that has asked in vain for a newer catalog for 10 s turns clients away until it has it.

**Tests.** `bulk_frames_reach_a_peer_that_can_only_dial`, and `a_node_that_cannot_get_a_newer_catalog_turns_clients_away_until_it_has`.

**Cost.** Behind such a firewall, votes may wait behind a snapshot's pages.
