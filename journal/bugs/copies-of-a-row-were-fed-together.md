# Copies of a row were fed together, so a large source of repeated rows trained a bad model

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 19a2af73 as a user
- **Reproduction:** none
- **Test:** `UniformBatchesTest`, `SamplingTest.aSourceOfRepeatedRowsTrainsAsWellWithoutAnIdAsWithOne`

**How it showed.** The README's flights, each row eight times and without an `id`, gave a log loss of 0.567, where a constant has 0.519. A unique `id`, which is no feature, mended it. Nothing warned of this.

**Cause.** Beyond 256 MB or 2 million rows, a hash of a row's values chose its segment, and segments are fed one after another. Up to 1/16,384 of the source's rows, if alike, stayed in one segment. The label is among the values, so a route's late
flights and its punctual ones came at different times, and the model followed the last few. The test for repeated rows asked only that one huge row be spread, and that a batch have 150 of 550 others.

**Fix.** [Every copy is dealt by itself](../dealing-copies.md), by its number among the row's copies. The same run now gives 0.491.

**Cost.** A large source's first scan keeps 9 bytes a row on the nodes' disks, and the nodes count those. One with repeated rows is scanned twice for each spool that is not all of it, and existing models on such a source get other batches from their next job.
