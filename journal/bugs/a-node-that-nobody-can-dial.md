# A revoked token worked at a node that nobody could dial

**Found by** a model that looked for hangs from outside.

**How it showed.** A firewall dropped connections to one node's peer port. It looked healthy, and 40 s after a revocation the token still wrote through it.

**Cause.** Catalogs go on the bulk lane, which only a sender dials. And only a node that was starting turned clients away for an old catalog.

**Fix.** While a bulk link's dials fail, its frames go with the commit lane's. That also lets partitions move against such a firewall.
At first a node that had asked in vain for a newer catalog for 10 s also turned clients away. A model that tried to break this fix showed that a zone which can hear but not send then stops serving, against P37. That rule is gone, and `bad_links::a_zone_that_hears_of_a_catalog…` keeps it out.

**Tests.** `bulk_frames_reach_a_peer_that_can_only_dial`.

**Cost.** Behind such a firewall, votes may wait behind a snapshot's pages.
