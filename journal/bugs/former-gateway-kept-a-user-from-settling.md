# A gateway that came back as a worker kept a user from settling

- **Area:** sql
- **Class:** HANG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `WriteOutcomesTest.theRecordsOfAGatewayThatHasBecomeAWorkerGo`

**How it showed.** By reading. If a gateway ended in the midst of [a commit to an attached catalog](attached-commit-outlives-the-settling.md), and its folder was then started as a worker, that user's `SETTLE WRITES` failed until the node was drained. The test was not run without the fix.

**Cause.** Only gateways remove their own records, and the others waited for any node that is still a member.

**Fix.** A record counts only while its node is a gateway. A node can change its role only by starting again, so its commit has ended.

**Cost.** None.

**Second look.** Only the change was read. The wait and the removal use one test for who counts, and nothing was found.
