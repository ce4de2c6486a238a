# An unknown outcome came with no request ID

**Found by** a model that tested the clients from outside.

**How it showed.** A client sent writes with no ID, and read their large replies late. They applied, and failed as `overloaded` with the fate `unknown` and no ID to ask by.

**Cause.** The stream made that error by itself.

**Fix.** It uses the one function that withholds an answer.

**Test.** `stream::a_write_whose_reply_finds_no_room_is_told_the_id_that_it_was_given`.

**Cost.** None.
