# With few rare rows in a batch, their class was predicted too low

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [thirty nights of drawing by class](../drawing-by-class.md#what-it-gained), before any release had it
- **Test:** `DrawingByClassTest.aClassThatManyBatchesLackIsPredictedAtItsRate`

**How it showed.** With a label of 0.5% and the defaults, a model predicted 10 to 25% too few positives once its chances were equal again.

**Cause.** Muon's steps have one size, so they undercount the batches that have rare rows. And the average of noisy logits gives a lower probability than they do. Biases that started at 0 had hidden both, by an error the other way.

**Fix.** With under 16 rare rows in a batch, the default is Adam, at a rate that falls with their root. A model that names Muon starts its biases at 0. [The journal](../drawing-by-class.md#few-rare-rows-in-a-batch) has the trials.

**Cost.** A label that is nearly certain is learned more slowly in the first hundred batches or so.
