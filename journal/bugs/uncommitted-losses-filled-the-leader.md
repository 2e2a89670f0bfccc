# The losses of uncommitted iterations filled the leading gateway's heap

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C17, which holds now
- **Test:** `JobEndingTest.theDriverNeverHoldsTheLossesOfMoreThanAHundredThousandIterations`, `JobEndingTest.norDoesItWhileALostVersionIsComputedAgain`

**How it showed.** Four tiny jobs with `commit_every = 1000000000` filled a heap of 512 MB in three minutes.

**Cause.** The driver held each iteration's loss until a commit.

**Fix.** A job whose `commit_every` is over 100,000 also commits the multiples of 100,000. The cousin, a lost version that is computed again, cannot commit on its way, so its losses are written to the history's files in pieces of that size. That path is tested in the state machine only. Both tests failed when these limits were taken out.

**Cost.** Such a job makes more versions than it was asked for.

**Second look.** By reading, pieces and commits never overlap, and a missing loss still fails the attempt. The pieces are still not run against a real store.
