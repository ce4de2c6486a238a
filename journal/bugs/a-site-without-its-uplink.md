# Clients stayed at a site that could not serve them

**Who found it.** Testers.

| how it showed | cause | fix | test | cost |
|---|---|---|---|---|
| Every call of a player failed for as long as its site was cut off from the others, and `/readyz` said yes | A node said `avoid` only if it heard nobody, and a player kept its one stream | [Nodes say `cut_off`, and players doubt](../cut-sites.md) | The cases `cut: …`, `sdks::cut_site`, `balancer::a_client_leaves_a_site_that_is_cut_off`, `stopping::a_site_that_is_cut_off_from_its_zone_is_not_ready` | See there |
| Workers and consumers there got nothing, and no error | A poll for a node out of reach had an empty answer | It fails, so the SDK asks through another node | `sdks::cut_site` | A plain gRPC consumer sees errors while a node is down |
| Writes to healthy partitions ended with no word from any node | Retries for a dark zone took every token, and a call whose node was lost needed one | A call that no node has answered needs none after a second | The case `budget: a call that no node has answered…` | Up to one more attempt a second at each such call |

The first version of the last fix retried at once. In `nor_does_a_milder_dip_that_lasts_longer`, starved nodes then got 1.23 attempts for each success instead of 1.13, and left 35 calls unanswered. With the wait it is 1.14, and none.
