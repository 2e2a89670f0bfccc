# A request to S3 or a catalog service could arrive after SETTLE WRITES had succeeded

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.theSettlingWaitsOutACommitThatGotNoAnswer` and the tests of records in that class, `OtherPeoplesFilesTest.aUserCannotSettleWhileTheRequestOfACommitCanStillArrive`

**How it showed.** A connection broke while the request of a commit was on its way. The statement failed, `SETTLE WRITES` succeeded, and a look showed nothing. Then the request arrived, and the repeated `INSERT` had its rows twice.

**Cause.** [The record of a commit](attached-commit-outlives-the-settling.md) went as soon as the commit's call had returned, or its gateway had started again. That relied on the storage never to carry out a request late.

**Fix.** The record of a commit that ends with `OUTCOME_UNKNOWN` stays for 15 minutes, which is how long Amazon accepts a delayed request. So does one whose process has ended, from the moment that a gateway first finds it so.
A catalog service has no such bound, and offers no way to call a request back, so for a service the same 15 minutes are an assumption.

**Cost.** For that long, the user's `SETTLE WRITES` fails, whichever write she asks about. A look that finds the write is final at once.

**Second look.** A commit's request was held back, and its user could not settle, before or after the gateway was killed and started again, while another user could. The request then arrived, and the settling first succeeded about 15 minutes after the restart.
