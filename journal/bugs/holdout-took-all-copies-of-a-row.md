# A holdout without an id took all copies of a row or none

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Reproduction:** F3, which holds now
- **Test:** `feed/repeated-rows.sql`

**How it showed.** All punctual shipments of one carrier were held out, and the model gave it a risk of 1 where the truth was 0.3.

**Cause.** A row's side, and its rank in the held-out sample, were hashes of its values alone.

**Fix.** `CREATE MODEL` estimates how much rows repeat (`Repetition`). If they do, or if a small source has only discrete columns and no id, scans group the rows and number their copies, and each copy gets a side and a rank of its own. The first copy keeps the old hash. This also makes the sample fair under a condition, and with `holdout_rows = 0`. For other sources [each job decides](holdout-keeps-copies-together-that-come-later.md). One that is worth over a million different rows keeps each row's copies together, unless [one row stands out](one-common-row-stayed-on-one-side.md). A feature that uses `current_date` still moves rows between the sides if there is no id.

**Cost.** Such scans pay for a `GROUP BY`, and read whole vectors. The encoding gains `copies`, which keeps them together for old models; they should be created again.

**Second look.** Run on arrays with NULL and NaN, maps, UUIDs, a sample weight and a `LIMIT`, and on models of ad0d0f4c, which trained on to their old bits. [A column without a name](unnamed-column-stopped-a-holdout-of-copies.md) and [a large join](numbered-copies-spoiled-the-slices.md) broke it, and both are mended.
