# One schedule that counted its source held up all the others

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C3 and G16, which both hold now
- **Test:** `StuckWorkTest.aScheduleThatCountsForEverSaysSoHoldsUpNoOtherAndEndsWhenItIsDropped`

**How it showed.** While a schedule `FOR n EPOCHS` counted its rows, no other model started, and none said why. Dropping the schedule or the model did not end the count.

**Cause.** One thread fired all schedules, one after another.

**Fix.** `CronRunner` gives each time that comes a thread of its own. It interrupts that thread, which cancels the scan, when the schedule is dropped or replaced or the gateway loses the lead. A slow analysis, or any failure, likewise affects only its own schedule. On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: it lacks the column `late_because`, so the check of the other schedule is not reached.

**Cost.** Schedules that are due together now check and count at the same time.

**Second look.** A tester read for two threads that start one time twice. The start and the move to the next time are one transaction.
