# A source's `ln`, `exp` or `sin` made the weights depend on the processor

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F7, which holds now
- **Test:** `SourceSettingsTest.functionsGiveTheBitsOfThePortableRoutines`, `SourceDatabaseTest`

**How it showed.** The same model on the same table ended with other weights once the JVM used the routines of another processor.

**Cause.** Trino calls `Math`, whose last bit is the processor's, and a row's place in the batches is a hash of its bits.

**Fix.** The launcher turns those nine routines off, so every query gets the results of `StrictMath`, also through functions that only use them inside. No ARM machine was at hand. A job of an older release [goes on only if its weights come out the same](job-across-an-upgrade-mixes-mended-rows.md), and its `training_batch` is refused if the query calls such a function: both say why. A lost version is still computed again if its fingerprint agrees. [The refusal of `training_batch`](older-batches-are-listed-from-mended-rows.md) has tests of its own.

**Cost.** These functions are slower, and their last bit changes for a few results in a hundred, also for old models. `FrozenQuery` gains `mendedEngine`.

**Second look.** A job of ad0d0f4c without such functions went on across a real upgrade, and a model with `ln` trained on to other bits, as documented.
