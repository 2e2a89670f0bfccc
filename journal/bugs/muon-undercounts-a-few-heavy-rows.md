# The default recipe undercounts a few rows that hold most of the weight

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [the check of 126d1bc0](../promise-checks.md#the-check-of-126d1bc0)
- **Reproduction:** D202
- **Test:** `KnownAnswersTest.twoRowsWithMostOfTheWeightCountInFull`

**How it showed.** Of 15,482 grouped rows, two hold 70% of the weight. After 2,000 iterations, three seeds predicted 26.2, 23.8 and 27.3 for a mean of 15.0. Before [the first fix](heavy-rows-counted-for-one-batch.md) it was 48.3.

**Cause.** The gradient is now right on average, but Muon gives each step the same size, so the one heavy batch in thirty counts too little. The first fix had measured 14.1 only because the network had died, and the last bias, which Adam trains, was all that learned.
[Bringing silent units back](default-recipe-killed-a-layer.md) uncovered that.

**Fix.** A heavy row is dealt as [several lighter portions](../weights.md#portions), so no batch is heavy. That also cures `clip_norm`, which had cut those batches, and Adam.

**Cost.** A pass over a source with heavy rows has up to a third more examples. A job whose weights have a mean far from what was expected scans its source again.
