# A feed waited for an old edition that it had long read

**Who found it.** Two testers.

**How it showed.** A whole restore's old edition was kept. When a zone was later lost, frozen or cut off, the group and the recorder got nothing of recovered players, of new names, or of new matches.

**Cause.** Before a generation's first records, its name was asked for in each kept edition. Nothing remembered that the edition had been read, and a failure was asked again without end.

**Fix.** One node notes in the catalog when a group has read a replaced edition, which is then not asked. Nor is it about a match that was issued since. A partition that was lost takes no answer for none. To give up after a while in every case would break the order without saying so.

**Test.** `feeds::an_old_edition_that_has_been_read_holds_up_no_name_while_its_zone_is_dark`.

**Cost.** One change of the catalog for each group and restore, and until then a call to each node, at least every 10 s. If a lost partition's old edition is only dark and is unread, its records come late, with lower versions.
