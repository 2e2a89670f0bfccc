# A statement's planning was not held to the clients' share of a gateway that trains

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `HostileClientsTest.soIsAConstantThatIsComputedWhileItsStatementIsPlanned`

**How it showed.** Endless constants slowed a job more than the same expressions over rows did.

**Cause.** Only the turns of splits were charged to the quota.

**Fix.** After two seconds of processor time, the thread that plans a client's statement is charged twice a second, and waits at a checkpoint until the quota allows more. The first two seconds are exempt, as brief work is. [The planning of tasks](planning-of-tasks-ignores-the-clients-share.md) was mended later. The test failed when the wait was taken out.

**Cost.** A very long statement is planned more slowly while its gateway trains.

**Second look.** By reading, the wait ends with the query, lasts at most 30 s, and spares the system's own statements. An endless constant stopped when it was killed. Many statements that each plan for under two seconds are still not held, as [the guide](../../docs/analysts.md#hostile-clients) says.
