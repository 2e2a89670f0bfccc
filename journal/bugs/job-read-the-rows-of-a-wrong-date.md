# One gateway's wrong clock made a job train on other rows

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent check of recorded runs
- **Reproduction:** none
- **Test:** `WrongClockTest.itsJobsReadTheRowsOfTheOthersDate`

**How it showed.** One gateway of three was five days slow. While it led, a schedule fired on time, but its job read 400 of the 900 rows with `day < current_date`, and was published. So was a `TRAIN` through that gateway.

**Cause.** A source's `now()` was the clock of the gateway that started the job.

**Fix.** It is [the catalog's time](../catalog-time.md), also when a model is created or refitted.
