# Results were forgotten, and restores dated, by one zone's clocks

**How it showed.** A zone restarted while it was cut off, with clocks that were ahead. One write with no ID made its partition forget every result, so the retry of a write from
seconds before failed as `request_id_expired`. A restore in that zone made the partition refuse every write for as long as the clocks had been ahead, also after all was mended.

**Cause.** A write's horizon was the earlier of the leader's time and the ID's. Both can come from the same wrong clock. A restore refused every ID from before the leader's time,
agreed or not.

**Fix.** A leader with no agreed time forgets nothing. A restore, the creation of a partition for one, and the write-off of a lost partition are refused retryably until there is an agreed time.

**Tests.** The story `clocks::a_zone_with_no_agreed_time_forgets_no_result`, and with processes `clocks::a_zone_with_no_agreed_time_restores_nothing`.

**Cost.** In a zone that has restarted while cut off, results piled up until its links returned: see below. Nothing can be restored there.

## Results that piled up

**How it showed.** A review asked what that cost means for a zone that stays cut off for hours. Once a partition's transactions had read 64 MiB in all, each one that read over 256 bytes failed as `results_full`,
until the links returned. At 4 KiB each and ten a second that takes half an hour. Other writes went on, and their results filled the disk by about 30 bytes each.

**Fix.** A node already knew a time that has surely come, by which it judges tokens: the last agreed time on its disk or a peer's, plus what its monotonic clock has counted since. No wall clock of the zone has a part in it.
A write's horizon now goes by that time, and still by no later one than the write's own ID. Large results that no write follows go by it too. A node whose clock is behind that time gives out IDs by it.

We did not forget results by elapsed time alone. IDs from a zone's fast clocks would then be forgotten before their time, and right clocks' IDs be refused when it came.

**Tests.** The two stories in `results` that begin with `a_zone_with_no_agreed_time_`. `clocks::a_zone_with_no_agreed_time_forgets_no_result` still shows that wrong clocks forget nothing.

**Cost.** The time reached stands still while the whole zone is down, so results are kept that much longer, and a partition that reads much can still meet `results_full` after a long outage.
A zone cannot tell an hour's outage from clocks that are an hour ahead. `results::known_issues` shows it.
