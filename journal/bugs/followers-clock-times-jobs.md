# One gateway's wrong clock cut timed jobs short, and held up schedules

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the core
- **Reproduction:** a script of that test, which holds now
- **Test:** `WrongClockTest.itsChangesAndJobsAreDatedByTheOthers`

**How it showed.** `TRAIN ... FOR INTERVAL '10' SECOND` ended after 4 s through a slow gateway, and ran on through a fast one. A schedule that was set through the fast one started nothing.

**Cause.** Deadlines and first times came from the clock of the statement's gateway, and the leader compared them with its own.

**Fix.** Both go by [the median of the gateways' clocks](../catalog-time.md).
