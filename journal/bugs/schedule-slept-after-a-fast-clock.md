# After a clock was ahead, schedules started nothing for as long

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `CorrectedClockTest.aScheduleGoesBackOnlyToATimeThatHasComeAfterALargeStep`

**How it showed.** The only gateway's clock was two days ahead for some seconds. A schedule's next run was then two days off, and `SHOW SCHEDULES` gave no reason.

**Cause.** A run moves its schedule on beyond the present time, and nothing moved it back.

**Fix.** If a schedule has been moved past a time that is over three hours ahead, the leader makes the next time that comes due again.

**Cost.** A smaller step repeats no run, so a frequent schedule rests for as long. While most clocks are over three hours behind, schedules follow them. A time that passes during an outage, before the schedule is back, is not made up for.
