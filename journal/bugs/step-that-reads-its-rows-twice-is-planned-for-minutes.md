# A recursion whose step reads its rows twice through an inner `WITH` takes very long to plan

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of 377fade0 (a lead of O)
- **Reproduction:** none
- **Test:** `UsedTwiceTest.aStepThatReadsItsRowsTwiceDoesNotDoubleThePlan`

**How it showed.** At the default depth it was still being planned after a minute. It can be cancelled, and a time limit ends it.

**Cause.** Trino unrolls a recursion, and copies all earlier steps into each use. Three steps make 26 joins, and four make 57.

**What was tried.** Trino refuses a second reference that is written out, but to refuse this one would fail shallow recursions that work. A bound on the copies was weighed. Over a table, six steps gave their rows and seven had too many stages. Over `VALUES`, seven worked in 11 s, and each step doubled that. So no bound refuses only what cannot work. A cure must compute each step once, which changes the plans of recursions.

**Until it is fixed.** Set `max_recursion_depth` as low as it can be.
