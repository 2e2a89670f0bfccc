# A model with rows that repeat and a column named `$hash` could not be trained

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second look at another fix
- **Reproduction:** none; it came with [the numbering of copies](numbering-copies-of-large-vectors-runs-out-of-memory.md), and was in no release
- **Test:** the script `feed/repeated-rows.sql`

**How it showed.** `CREATE MODEL` accepted the source, and `TRAIN` failed with "Column '$hash' is ambiguous", as the script does without the fix. `$digest` and `$copy` clashed likewise.

**Cause.** The query that numbers the copies adds columns of those three names to the source's own.

**Fix.** Each added column takes a name that the source does not have. The script checks that such a model has the same held-out loss as one with other names.

**Cost.** None.

**Second look.** Models with columns called $hash, $digest, $copy, $COPY, $copy$ and $hash$ trained to the same bits whichever name was used. $copy also worked as the id, as the weight and in the holdout's condition.
