# A match of a dropped keyspace stayed, and held up a drain

**Who found it.** A tester.

**How it showed.** A zone's disks were put back to before a drop, and vouched for. A drain of one of its nodes never ended.

**Cause.** A replica learns of its end from the directory, but a match asks its registry, which had gone with the keyspace.

**Fix.** The census ends any replica whose edition the catalog has as gone. A copy that was given up with its zone becomes a fork, as at any end.

**Test.** `a_match_whose_edition_is_gone_ends_with_no_registry_to_ask`.
