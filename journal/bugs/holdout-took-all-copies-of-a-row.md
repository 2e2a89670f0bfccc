# A holdout without an id took all copies of a row or none

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F3, which holds now
- **Test:** `feed/repeated-rows.sql`

**How it showed.** All punctual shipments of one carrier were held out, and the model gave it a risk of 1 where the truth was 0.3.

**Cause.** A row's side, and its rank in the held-out sample, were hashes of its values alone.

**Fix.** Scans [number the copies](numbering-copies-of-large-vectors-runs-out-of-memory.md) of each row, and each copy gets a side and a rank of its own. The first copy keeps the old hash. This also makes the sample fair under a condition, and with `holdout_rows = 0`. A feature that uses `current_date` still moves rows between the sides if there is no id.

**Cost.** Each job with a holdout looks for repeated rows, and its scans send those between the nodes. The encoding gains `copies`, which keeps them together for old models; they should be created again.

**Second look.** Run on arrays with NULL and NaN, maps, UUIDs, a sample weight and a `LIMIT`, and on models of ad0d0f4c, which trained on to their old bits. [A column without a name](unnamed-column-stopped-a-holdout-of-copies.md) and [a large join](numbered-copies-spoiled-the-slices.md) broke it, and both are mended.
