# Many rare classes made the held-out loss far too high

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F304)
- **Reproduction:** none
- **Test:** `LowestRanksTest.rareClassesAreNotOverestimatedHoweverManyThereAre`

**How it showed.** With 800 rare classes and a source drawn by its ids, `holdout_loss` was 1.707 where `evaluate` gave 1.185.

**Cause.** A class's size was taken as k rows over the rank of its k-th, which is too high by k / (k - 1). From 513 classes on, k is 1.

**Fix.** The scan keeps one more rank of each class, and divides by that. Dividing k - 1 by the k-th would have no bias either, but at k = 1 would give most rare classes no weight. The test fails without the fix.

**Cost.** One more row of each class waits on a node. The sample has the same rows, with other weights.
