# Six gaps in the guards

**Found by** models that tested guards from outside, and by reading the code behind their leads.

| how it showed | cause | fix | test |
|---|---|---|---|
| An HTTP reply of control characters took many times its values' memory, and was then reset | JSON was written, and copied, before it was charged for | It is measured first, on WebSockets too, and written once into room that has been taken | `a_json_reply_that_has_no_room_is_refused_…` |
| A player kept a server's share of the pools | A connection's first token set its shares | Its newest does | the same |
| A page could read `/metrics`, and so keyspaces' names, by DNS rebinding | `Host` was not checked, since scrapers and proxies use any name | It is checked for browsers without TLS | `a_page_whose_name_has_come_to_mean_the_node_…`, with a browser's headers but no browser |
| A removed node's header could stop a member by its level, or add to its log | The header was used before its sender was judged | `is_shut_out` comes first | `a_removed_node_changes_nothing`, for the log |
| Of a field that a token's grant had twice, the last counted | The JWT's library parsed the claim | It is parsed as requests are | `a_grant_with_a_field_twice_is_refused` |
| `InspectPartitions` could drop forks and log another action | The two choices had different orders | They have one | none |

**Cost.** Each JSON reply is serialised twice. On a connection that a proxy shares, a server has a player's shares while a player's request is the newest.
