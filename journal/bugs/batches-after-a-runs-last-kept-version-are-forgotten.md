# `training_batch` refused the iterations that followed the last kept version of their run

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `JobsTest.aKeptVersionKeepsTheRecipeOfItsRunsLaterIterations`

**How it showed.** A run made versions 1 to 10, of which only the tagged 5 was still kept. Batch 7 was refused, although [P64](../promises.md) promises it while any version of its run is kept. No wrong batch is listed.

**Cause.** A run's recipe records where it began, and not where it ended. Only a kept version at or after an iteration shows that the iteration belongs to that run, and not to a later one whose recipe is gone.

**Fix.** When a run's last version is let go and an earlier one stays, its recipe records the last iteration.

**Cost.** None.
