# A dropped user's queued statement ran with the rights of a new user of her name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fix, before its release. The author of [that fix](namesake-got-what-a-dropped-user-was-making.md) had suspected it
- **Test:** `PlantedSecretTest.aWaitingStatementDoesNotGetTheRightsOfItsSendersNamesake`. It failed without the fix.

**How it showed.** A user without rights sent a `SELECT`, which waited behind her slow statements. She was dropped, and her name was given to someone who might read the table. She then got its rows.

**Cause.** The password is checked when a statement is posted. The rights are looked up by name when it leaves the queue, and its results go to whoever has its secret address.

**Fix.** A sign-in carries the id of the account whose password was checked. A statement is refused if the name stands for another account when it leaves the queue, or at its snapshot. The test covers the first of these checks.

**Cost.** Two look-ups in memory for each statement. That was not timed.
