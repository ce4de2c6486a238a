# One dead site or cut-off node stopped backups, restores and imports

**Found by** a model that tested backups from outside.

| how it showed | cause | fix |
|---|---|---|
| A partition that was pinned to a dead site stayed half loaded in every run, and an import stopped at it | A pin or a creation that failed ended the command | It is loaded elsewhere. A pin that was not set is named, and the command exits with 3 |
| A backup failed although two nodes of three served | It left its node only if that did not answer | A call that fails goes to another node, and later calls begin where one has succeeded |

Moving all calls at each failure was rejected: one dark partition would keep sending the others to the cut-off node.

**Tests.** `recovery::outages`.

**Cost.** A dead site takes one timeout, and then a second for each placement there, 64 at a time.
