# A site could be given a name that no SDK can send

**Found by** a model that tested clients from outside.

**How it showed.** `init` took `são-paulo`, and every SDK failed there.

**Cause.** The name travels in an ASCII header, and nothing limited it.

**Fix.** `init` and changes of the topology refuse such a new site. A cluster that has one still opens.

**Test.** Processes `membership::no_site_is_given_a_name_that_clients_cannot_send`.

**Cost.** None.
