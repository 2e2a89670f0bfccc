# A gateway that was cut off called a new password wrong

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the promises, on 8d073bea
- **Reproduction:** none
- **Test:** `CatalogOutageTest.aPasswordThatMayBeNewIsNotCalledWrong`

**How it showed.** During a split, a password was changed through the majority. The other gateway answered the new one with HTTP 401, "Wrong user name or password", which no client retries. A new user was told the same. The test failed without the fix.

**Cause.** Without a majority, a gateway checks against what it last knew, and took a mismatch as final.

**Fix.** It still lets nobody in, but answers that the password cannot be checked, and that this can be retried. The status is 424, since after 503 the JDBC driver would ask the same gateway for two minutes. The attempt is still in the audit log, and still counts as a guess. `aPasswordThatMayHaveBeenChangedGivesNoRights` now expects this refusal for a guess.

**Cost.** During an outage, a password that is really wrong is not called so.

**Second look.** Sixteen clients guessed at once, and got about five answers a second with a majority and two without, so the new answer speeds up no guessing. A user who exists and one who does not both got 424, at the same rate, and the known password could still read `system.jobs`.
