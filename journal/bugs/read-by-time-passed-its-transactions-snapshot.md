# A transaction's read by time had rows that its snapshot lacked

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (D311)
- **Test:** `TimeTravelTest.aTransactionReadsNothingBeyondItsSnapshot`

**How it showed.** Beside three writers, a read-only transaction counted a table, and then counted it as of a moment ago. The past had more rows in one try of five.

**Cause.** A commit is dated before it is visible, so a read by time adds the commits that were under way at its snapshot. The transaction's other reads do not.

**Fix.** A transaction never answers from a second snapshot. A moment after its own has what the snapshot has. An earlier moment that needs a commit which the snapshot missed has no answer that keeps both promises, and is refused.

**What was not chosen.** A transaction could wait for the commits under way before it takes its snapshot. That would put the slowest disk into every transaction, for the sake of a few milliseconds' moments.

**Cost.** Such a read fails with `TRANSACTION_CONFLICT`. A single statement still adds those commits to its reads by time, [unless it also reads that table plainly](statement-read-a-past-ahead-of-its-present.md).

**Seen to fail.** The test fails with the fix taken out.
