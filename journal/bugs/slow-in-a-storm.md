# A starved node kept its leaders during an outage, and a busy one lost them all

**How it showed.** On twelve machines, a zone's loss failed 156,254 requests at a site whose machine lost 64% of its time. Under overload, a full node ended up leading nothing, and its zone served less.

**Cause.** Neighbours could not tell a node's own work from starvation. So they excused everybody during an outage, and nobody otherwise.

**Fix.** A node says which it is: see [the decision](../one-rule-for-slowness.md), with its gains and costs.

**Tests.** `overload::a_node_that_is_starved_during_an_outage_fails_no_request`, and `a_slow_follower_does_not_shut_its_leaders_window` and `leaders_stay_off_a_starved_site…` in `slow_nodes`.
`a_late_neighbour_is_slow_unless_it_is_full…` replaces the script that demanded the exception for outages.
