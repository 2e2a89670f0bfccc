# A busy gateway forgets a result whose reader pauses for ten seconds before its last reply

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `ProtocolTest.theLastReplyWaitsForASlowReaderBesideManyOtherStatements`

**How it showed.** Python's `fetchall()`, 20 s and 150 statements of others after its `execute`, got HTTP 404 and no row.

**Cause.** A query is finished once its rows have left, but its client must fetch one more reply. Beyond a hundred finished queries, each is kept for ten seconds.

**What was tried.** Nothing yet. Keeping whole queries longer costs memory, so only that reply should stay.

**Until it is fixed.** Fetch the rows at once, or run the query again.
