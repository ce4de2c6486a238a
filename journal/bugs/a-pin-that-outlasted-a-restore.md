# A restore in place kept a pin that the backup lacked

**Found by** a tester.

**How it showed.** A player who was rolled back stayed pinned.

**Cause.** The loader only ever set pins.

**Fix.** Before the first part, it unpins a partition that it is about to overwrite and whose pin is not the image's. After the last part, a run that was cut short would have left the pin for good.

**Test.** `a_partition_goes_back_without_a_later_pin_but_only_once`.

**Cost.** Two more small calls for each partition of a restore in place with `--overwrite`. A partition that trades between the unpinning and the first part is left alone, but has lost its pin.
