# In a source of over two million rows, no key was rare

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (S3)
- **Reproduction:** S3
- **Test:** `MovingDataTest.keysAreRareInASourceOfManySegmentsToo`

**How it showed.** In 2.2 million rows, keys of one row were fed in 80% of the second pass, and not in 1.5%.

**Cause.** A key's rows were guessed as its count in one segment, which includes the row itself, times the segments.

**Fix.** The scan counts the whole source's keys in `KeyCounts`, a sketch of at most 16 MB. Leaving the row itself out of the guess would not do: with a thousand segments, keys of a hundred rows would then mostly be hidden.

**Cost.** A job with keys that goes beyond the first pass reads all rows' keys in one of its scans. Each node sends the sketch once, and holds it. That was not timed. Keys that share counters are hidden less, which shows from some millions of different keys in a column.
