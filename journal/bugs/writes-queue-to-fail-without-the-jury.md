# While most of the only gateway's witnesses are absent, queued writes can take over a minute to fail

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the catalog's fixes
- **Reproduction:** none
- **Test:** `AbsentJuryGatewayTest.aLongAbsenceOfMostJurorsCountsAsAnOutage`, `AdmissionTest.statementsDoNotWaitForALeaderWhoseWitnessesAreLongAbsent`

**How it showed.** With three of five workers paused, some of 30 writers still waited after 60 s and after 75 s. A single writer failed in 5 s. Nothing was lost.

**Cause.** By reading, `isInLongOutage` and the admission's queues count only time without a leader, and the only gateway still leads.

**Fix.** Both now also count the time for which a leader has been held up by absent witnesses of any kind. The case of 30 writers was not run again.

**Cost.** After 20 s without the witnesses, writes fail at once.
