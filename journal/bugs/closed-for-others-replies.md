# Connections that read were closed for others' replies

**Who found it.** The author of [the bound on unread replies](../unread-replies.md#what-is-left).

| how it showed | cause | fix | test |
|---|---|---|---|
| A thousand stalled connections with 256 KiB each had an honest burst closed | The longest backlog paid, whoever held the rest | The fullest class pays. Classes go by players or servers, and by whether their bytes are a second old | `backlog::tests` |
| One write of 950 KB closed 69 of 400 watchers | A reply gave its room back when it was put in a batch | Changes keep their room until they are sent. A pushed step waits for room, and another is refused | `pushes::one_large_write_closes_the_connection_of_none_of_its_watchers` |

Weighing bytes by their age, as the intake does, was not built. It would close one slow client before several new ones that hold four times as much each.

**Cost.** A read of the clock for each batch. Watchers that read nothing keep others' large replies out for 10 to 20 s, until they are closed.

**What is left.** JSON over WebSocket is a copy that has no room of its own. A slow player that holds more than each of a stalled crowd is still closed first.
