# A statement's planning was not held to the clients' share of a gateway that trains

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Reproduction:** none
- **Test:** `HostileClientsTest.soIsAConstantThatIsComputedWhileItsStatementIsPlanned`

**How it showed.** Endless constants slowed a job more than the same expressions over rows did.

**Cause.** Only the turns of splits were charged to the quota.

**Fix.** After two seconds of processor time, the thread that plans a client's statement is charged twice a second, and waits at a checkpoint until the quota allows more. The first two seconds are exempt, as brief work is. [The planning of tasks](planning-of-tasks-ignores-the-clients-share.md) was mended later. We did not see the test fail without the fix.

**Cost.** A very long statement is planned more slowly while its gateway trains.
