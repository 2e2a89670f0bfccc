# `FOR INTERVAL` was ignored while a job waited for its source

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C2, which holds now
- **Test:** `JobEndingTest.theEndOfItsIntervalEndsAJobWithinSeconds`, `StuckWorkTest.anIntervalEndsAJobWhoseScanNeverEndsAndCancelsTheScan`

**How it showed.** A job of five seconds lasted as long as its scan.

**Cause.** The deadline was looked at only while iterations were granted, and between attempts.

**Fix.** The end of the interval winds a job down [as a stop does](stop-waited-for-the-next-scan.md), in every state, also while a lost version is computed again. A job that has not trained yet, and has met no failure, gets 20 s more, so that a short interval still trains. On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the job never ends. When the end of the interval only asked the nodes for a last version, `JobEndingTest` failed in eight of its twelve states; in the others that is enough.

**Cost.** A job whose first spool takes 20 s longer than its whole interval now ends without an iteration.

**Second look.** A tester read for a wait that `windDown` does not reach. None was found.
