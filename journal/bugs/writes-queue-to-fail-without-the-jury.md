# While most of the only gateway's witnesses are absent, queued writes can take over a minute to fail

- **Area:** catalog
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of the catalog's fixes
- **Reproduction:** none
- **Test:** `AbsentJuryGatewayTest.aLongAbsenceOfMostJurorsCountsAsAnOutage`, which shows the cause

**How it showed.** With three of five workers paused, some of 30 writers still waited after 60 s and after 75 s. A single writer failed in 5 s. Nothing was lost.

**Cause.** By reading, `isInLongOutage` and the admission's queues count only time without a leader, and the only gateway still leads.

**Until it is fixed.** Bring back the workers that the error names.
