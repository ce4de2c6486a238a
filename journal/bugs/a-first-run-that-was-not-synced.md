# A node's first run was reported to before that was synced

**Who found it.** A review. It has not been shown on real nodes.

**How it showed.** In the model, once that lets mates forget a first run. The run freezes, and both mates lose power before they have logged it. A copy of its volume then [supersedes](../superseded-runs.md) nothing, and confirms a write. The first run thaws, and forms a majority without that write.
The model had assumed that every mate knows of the first run. On real nodes a watermark stops it, unless the copy is from before that run's start.

**Cause.** A report waited for its sync only if some run had been superseded.

**Fix.** That exception is deleted.

**Tests.** `a_first_run_that_thaws_is_superseded_only_if_its_reporters_had_synced_it` in the model, and `a_neighbours_first_run_is_synced_before_its_report_too`.

**Cost.** One sync before a node's first report from each neighbour.
