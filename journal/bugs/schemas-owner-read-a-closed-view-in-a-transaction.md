# A schema's owner read a closed view in a transaction, after taking it over

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G311)
- **Test:** `PlantedSecretTest.takingOverAClosedViewOpensNothingInAnEarlierTransaction`. It failed without the fix.

**How it showed.** A leaver's view of a secret table ran as `admin`, and was closed to the owner of its schema. He opened a transaction, replaced the view or handed it to himself in another session, and read the whole table in the transaction.

**Cause.** Each kind of right in `Permissions` combined the snapshot and the present by itself. The branch for a handed-over view asked only the present, so he was the owner of today's view and ran yesterday's.

**Fix.** `RightsAt` answers for one moment, and `Permissions` asks [every question at both](../four-kinds-of-hole.md#two-moments).

**Cost.** None.
