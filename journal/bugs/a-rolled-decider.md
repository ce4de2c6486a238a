# A rolled decider kept its part of a trade, and its partner dropped its own

**Found by** a tester, and the unread registry by a review.

**How it showed.** After `lost restore` with a trail, gold was lost and no trade was named. Nor was a trade with a match whose registry was lost too.

**Cause.** A feed has no decisions, so the holder asked, found none and gave up. The survey of partners dropped the registries that it could not read, and said that all had answered.

**Fix.** A rolled image gets a decision for each of its trades whose partner has no record and gives no page. The trades in every keyspace's trail are also compared by versions, which names those that a busy shop has forgotten. The matches of an unread registry are found on the nodes. Whoever is alive and does not answer is named, and the exit code says so. A call that committed the holder directly would have needed it to be reachable, and a new node.

**Test.** `a_partner_finishes_the_trade_that_a_lost_decider_has_in_the_trail`, `a_trade_is_named_if_a_part_stands_and_another_is_missing_or_undone`, `a_trade_that_a_shop_has_forgotten_is_named_from_the_trail_of_its_keyspace` and `a_trade_with_a_match_whose_registry_is_lost_too_is_named`.

**Cost.** Up to 3 s more for partners that are held, and the time to read the other trails. `backup` now links `store`, to encode decisions. A trade that is finished in this way may still be named.
