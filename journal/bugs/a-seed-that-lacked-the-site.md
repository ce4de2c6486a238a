# A seed that lacked a new site turned its clients away

**Found by** a model that compared the manual with the promises.

**How it showed.** A site was added while a zone was cut off. A client at that site whose first seed was in that zone failed as `no_such_site`, with the fate `refused`,
although its second seed knew the site. All four SDKs did so.

**Cause.** Nodes [ask the root before they deny a site](refusals-by-an-old-catalog.md). But an SDK fetched the topology without naming its site, and then judged by itself.

**Fix.** If that topology lacks the site, the SDK asks again and names it. So the nodes judge, and one that cannot leaves it to the next seed.

**Test.** `a_seed_that_is_cut_off_does_not_turn_a_new_sites_clients_away`, for the four SDKs.

**Cost.** A misspelt site takes a second request, and a read of the root.

**A running client.** TypeScript and C# let one change its site. That call does not wait, so it cannot know that a site does not exist. It fails with the fate `retry`,
and the next check of the topology names the site to the nodes. Remembering the root's denial would make a misspelling final, but also a site that is added a moment later.

**What is left.** Except in Rust, the check of a name that is not printable ASCII goes by the first topology that the client gets.
