# A model that was drawn by class learned its rare rows by heart sooner

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [a second reader's label](../drawing-by-class.md#a-second-readers-label), before any release had it
- **Test:** `DrawingByClassTest.manyEpochsCostNoMoreThanWithEqualChances`

**How it showed.** With 0.6% positives among 200,000 rows and batches of 4,096, six epochs predicted 0.3 of the positives among new rows. Equal chances gave 0.85.

**Cause.** Biases at the classes' shares let a network learn several times as fast, and the rate stayed high long after the rare rows were used up.

**Fix.** The default `decay_iterations` follows the number of batches that the rare rows fill. [The journal](../drawing-by-class.md#the-rate-falls-when-the-rare-rows-are-used-up) has the trials.

**Cost.** A model that is created on a small table keeps its short decay when the table grows, until that is altered.
