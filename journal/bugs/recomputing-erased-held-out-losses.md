# Computing a lost version again erased held-out losses from its history

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C11, which holds now
- **Test:** `LostDisksTest.aVersionIsComputedAgainWithItsHistoryAfterItsSourceIsGone`

**How it showed.** `holdout_loss` was NULL for every check that the replay had passed.

**Cause.** The version got the history of the replay, which makes no checks.

**Fix.** It keeps its own history, timings included, unless that is lost too. The test fails if the version is given the history of the replay.

**Cost.** None.

**Second look.** Read; nothing was found.
