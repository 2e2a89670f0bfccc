# A busy gateway forgot a result whose reader paused for ten seconds before its last reply

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ProtocolTest.theLastReplyWaitsForASlowReaderBesideManyOtherStatements`

**How it showed.** Python's `fetchall()`, 20 s and 150 statements of others after its `execute`, got HTTP 404 and no row.

**Cause.** A query is finished once its rows have left, but its client must fetch one more reply. Beyond a hundred finished queries, each is kept for ten seconds.

**Fix.** `LastReplies` keeps that reply for fifteen minutes. It gives it only if the query succeeded and the engine never got that request, whose own reply might have had rows.

**Cost.** At most 1/128 of the heap. Such a late reply has no figures of the query's work.
