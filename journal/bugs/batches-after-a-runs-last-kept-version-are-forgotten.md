# `training_batch` refuses the iterations that follow the last kept version of their run

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** `JobsTest.aKeptVersionKeepsTheRecipeOfItsRunsLaterIterations`
- **Known issue:** `training_batch` refuses an iteration once only earlier versions of its run are kept. To audit a whole run later, tag its last version.

**How it showed.** A run made versions 1 to 10, of which only the tagged 5 was still kept. Batch 7 was refused, although [P64](../promises.md) promises it while any version of its run is kept. No wrong batch is listed.

**Cause.** A run's recipe records where it began, and not where it ended. Only a kept version at or after an iteration shows that the iteration belongs to that run, and not to a later one whose recipe is gone.

**Fix.** None was built, since it was found last and changes a stored record. A recipe would have to be given its end when the next one is written. The guide and the error now say what holds.

**Cost.** None.
