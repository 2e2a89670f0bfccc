# The counts of drawn rows were lost, or went to another class

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the code, before any release had it
- **Test:** `DrawingByClassTest.rareRowsThatCameTwiceAreNotThinnedForAgainAfterEqualChances`, `DrawingByClassTest.theCountsFollowAClassThatAPromotionMoves`, `ThinnedBatchesTest.countsHoldWhicheverClassWasThinnedBefore`

**How it showed.** After a job with equal chances, rare rows that had come twice filled half of each batch again. After a change of the majority, thinning ended too soon or too late. After a promotion that moved the commonest class, its rows began again from the first.

**Cause.** A job without thinning recorded no counts. And a count was read by its class's position, and as if the same classes were still thinned.

**Fix.** Such a job adds its examples to the counts that it found. `DrawnRows` shares out what was counted together by the classes' sizes, and moves with the classes.

**Cost.** Classes that were counted together are told apart by today's sizes, which is an estimate.
