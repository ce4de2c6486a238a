# Results were forgotten, and restores dated, by one zone's clocks

**How it showed.** A zone restarted while it was cut off, with clocks that were ahead. One write with no ID made its partition forget every result, so the retry of a write from
seconds before failed as `request_id_expired`. A restore in that zone made the partition refuse every write for as long as the clocks had been ahead, also after all was mended.

**Cause.** A write's horizon was the earlier of the leader's time and the ID's. Both can come from the same wrong clock. A restore refused every ID from before the leader's time,
agreed or not.

**Fix.** A leader with no agreed time forgets nothing. A restore, the creation of a partition for one, and the write-off of a lost partition are refused retryably until there is an agreed time.

**Tests.** The story `clocks::a_zone_with_no_agreed_time_forgets_no_result`, and with processes `clocks::a_zone_with_no_agreed_time_restores_nothing`.

**Cost.** In a zone that has restarted while cut off, results pile up until its links return. Transactions that read may then meet `results_full`, and nothing can be restored there.
