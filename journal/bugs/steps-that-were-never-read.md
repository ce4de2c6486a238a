# One player kept all the room for players' watches

**Found by** a tester.

**How it showed.** It opened eight streams, read none, and sent pushed steps within its rate. After two minutes other players got `too_many_watches`, for good.

**Cause.** A step gave its room back only when it was polled to its end, and a stream with unread changes polled none.

**Fix.** Such a stream looks over its steps each second. It ends those whose time is up, or whose changes have waited since the last look, and charges for those changes.
So the rate bounds a player's open steps. A fixed limit for each subject would have refused honest players who watch many partitions.

**Test.** `pushes::steps_that_are_not_read_give_their_room_back`.

**Cost.** A player who stalls for over a second pays twice for the changes that waited.
