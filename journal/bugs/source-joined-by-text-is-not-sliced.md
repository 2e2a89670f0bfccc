# A source whose large joins have only text keys is not scanned in slices

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `SourceSlicerTest.aSourceWhoseOnlyKeyIsTextIsSlicedToo`
- **Known issue:** A model's source whose joins need several times the memory for queries fails unless it has their key as a whole number without far outliers. Store the joined rows in a table and train on that, or add nodes.

**How it showed.** It is known from [the design of slices](../source-slices.md). The test shows that no slices are made, and we did not run such a source until it failed.

**Cause.** A slice is a range of a whole number, halved by value. Texts have no estimated range, and outliers leave nearly all rows in one half.

**Fix.** None yet, and none was tried. Slices by a hash of the key would serve both, but the optimizer must first be taught to carry such a condition through joins, and to estimate it.
By reading, the first part may need no work for `VARCHAR`, since the optimizer carries any deterministic condition across an equality. But `SourceSlicer` chooses a column only by the estimates, which are unknown for a condition on a hash, so it cannot tell a key from any other text.
And no such slice skips a file, so each would read all the tables.

**Cost.** None.
