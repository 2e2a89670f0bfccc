# Without a majority, many statements that were sent at once took minutes to fail

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises, on 8d073bea; a tester of the fixes had seen it on 682e0b5f
- **Reproduction:** none
- **Test:** `AdmissionTest.statementsWaitForASlotThroughAnElectionButNotThroughAnOutage`

**How it showed.** One user sent 80 listings at once through a gateway without a majority. They failed in waves, and the last after 109 s, where [P95](../promises.md) allows 40.

**Cause.** Each statement that had a slot waited 5 s or more for the catalog, and the others waited for the slots. `Outages` cuts such waits short only from the moment that a statement begins, and only those of one connector.

**Fix.** `Admission` fails a statement that still has no slot after 15 s in which the gateway has known no leader. The same 80 listings, and 80 commands, then all ended within 22 s.
A first attempt told `Outages` how long each statement had queued, and changed nothing that we could measure; statements wait for the catalog in other places too. The test was not run without the fix, but the tester's script was.

**Cost.** A statement that needs no catalog fails too, if it has to wait that long for a slot during an outage.

**Second look.** With both followers frozen, 150 reads, inserts and schema changes that were sent at once to the leader all failed within 21 seconds. None of them had taken effect afterwards, and 30 more then succeeded. By reading, the new test does not depend on the machine's speed.
