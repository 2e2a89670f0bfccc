# A transaction that had already failed held up an announced stop for five minutes

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [the outside checker](../promise-checks.md#the-last-check-of-format-5), with seed 3277105
- **Test:** `SickAndAbsentNodesTest.aTransactionThatHasFailedHoldsUpNoStop`

**How it showed.** The only gateway was announced away, and was not fit to stop within the checker's 180 s. It refused new statements all that time, though its last one had ended after 84 s. Nothing was lost.

**Cause.** During a pause of the gateway, a client had given up on a query in a read-only transaction, and could not send its `ROLLBACK`. The query was abandoned 66 s before the announcement, which aborted the transaction.
Trino lists an aborted transaction until it has been idle for five minutes, and the stop waited for all that were listed. The record does not hold the text of `stop_waits_for`, so this comes from the audit log and the code. The test shows the same wait.
We first suspected an abandoned upload, but those are swept.

**Fix.** A stop waits only for transactions that can go on. A sound one whose client has left still holds it up for five to six minutes, since it looks like that of an analyst who is thinking.
