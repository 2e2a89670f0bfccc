# Late answers of witnesses filled a former leader's log with errors

- **Area:** cluster
- **Class:** PROMISE
- **State:** fixed
- **Found by:** [the run on 400 nodes](../the-users-night.md#the-run-on-format-5)
- **Test:** `VoteRaceTest.aWitnessesAnswerThatArrivesAfterTheTermHasEndedChangesNothing`

**How it showed.** A busy leader lost its lead, and logged 1,050 failed threads in four seconds: "currentTerm: expected == 2 but computed == 3". The one statement that was running succeeded.

**Cause.** Each witness's answer to a waiting read named the later term, on which the leader steps down. Ratis asserts that a leader which is told so is still in its own term. The read then waited for its deadline.

**Fix.** A gateway that has left the term has nothing to step down from. One that leaves it just between the check and the call can still log that error, which does no harm.
