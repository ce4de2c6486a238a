# Sound invitations were refused, and bad topologies taken

**Who found it.** Models that tested the operator's tools and the certificates from outside.

| how it showed | cause | fix |
|---|---|---|
| A sixth host could not join a zone of five: "could not keep its promise" | It was added with no host, so all the hosts of its site counted as unknown | Its request names its host, given or learnt |
| A join was refused just after another | The earlier node had changed the catalog, to record its host | `invite` reads the topology again, up to eight times |
| `invite --zone` wanted a round trip to a removed zone | The file needs one for every pair | It puts in the longest that it was given |
| `apply` took an empty address, and a position of `nan`, after which every read wrote a catalog | Nothing checked them | Both are refused. A cluster that has one must apply a file without it |
| `renew --all` skipped a long certificate whose openers were all removed | A node takes only one that ends later | It signs one that ends a day later |
| A removed node listed keyspaces | Only `GetTopology` checked | Both do |
| The runbook's loop waited for ever on a draining node | It looked for "serving" | It takes "draining" too |

**Tests.** `a_node_joins_with_its_host_so_that_its_site_keeps_all_of_its_own`, `a_new_zone_needs_no_round_trip_to_one_that_was_removed`, `a_long_certificate_that_cannot_renew_itself_is_given_successors`, and
`an_empty_address_and_a_position_that_is_no_number_are_refused`. The second row and the last two have none.

**Cost.** The successors of such a certificate are as long as it is, whatever `--days` says.
