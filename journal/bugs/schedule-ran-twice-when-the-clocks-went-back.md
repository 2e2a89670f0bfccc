# A schedule ran twice when the clocks went back, and not at all when they went forward

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C18, which holds now
- **Test:** `CronTimetableTest`

**How it showed.** `'30 2 * * *'` in Berlin, started five seconds late, ran at 02:30 in both summer and winter time. In spring it was left out without a word.

**Cause.** The library was left to deal with the change of the clocks.

**Fix.** The library now sees local times only. A time that comes twice counts the first time, and one that never comes counts at the jump. The test walks through a year in four zones, with changes of half an hour, of two hours and at midnight. It replaces one that expected no run in spring. With the old class, four of the six tests failed: with a second run in autumn, and none in spring. The reproduction fails on ad0d0f4c.

**Cost.** A schedule for every minute or hour rests during the hour that is repeated.

**Second look.** A tester read for moments inside the repeated hour and at the jump. Nothing was found.
