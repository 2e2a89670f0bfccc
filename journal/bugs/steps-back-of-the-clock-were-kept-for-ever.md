# The catalog kept a record of each step back of the clock for ever

- **Area:** catalog
- **Class:** CRASH
- **State:** fixed
- **Found by:** a second reading of the fixes of time travel
- **Reproduction:** none
- **Test:** `HistoryKeeperTest.aStepBackOfTheClockIsForgottenWithTheLastVersionThatItMayHaveMisdated`

**How it showed.** By reading: a clock that is set back again and again adds a `SetBack` each time, and every read by time goes through them all. The test was written with the fix, and not run without it.

**Cause.** Nothing deleted them. Their age is no guide, since a quiet table keeps its last version for ever.

**Fix.** `SpentSetBacks` deletes one once its time has passed, and no version of any table, dropped or not, is dated within it.

**Cost.** While there are such records, each round of the tables' history compares them with the tables' dates.
