# One late death failed a refit

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M313, N244)
- **Reproduction:** none
- **Test:** `LostVersionsTest.aHolderThatGoesLateInARedefinitionDoesNotFailIt`

**How it showed.** A holder of the model's blocks died while a `REFIT` compared predictions. It failed, and advised waiting for a repair.

**Cause.** Files with one live holder were written again before that long comparison, and counted after it.

**Fix.** They are written again after it too, and that is repeated if a holder goes meanwhile. This also serves widening and promotion. The test fails without the fix.

**Cost.** One more manifest, and two more counts of copies. A death in the milliseconds before the commit still fails the statement.
