# A column without a name stopped a model once its source was sliced

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F8, which holds now
- **Test:** `LargeJoinsTest`, `feed/repeated-rows.sql`

**How it showed.** A model that had trained every night failed with "Column '_col1' cannot be resolved".

**Cause.** A slice's condition named a column that had no name.

**Fix.** The slicer's wrapper names all columns by position. Scoring, which finds unnamed features by position, refuses an input that has other unnamed columns.

**Cost.** A large source is analysed once more for each scan.

**Second look.** An unnamed feature of ad0d0f4c predicts and trains on as it did. The same fault had [come into the numbering of copies](unnamed-column-stopped-a-holdout-of-copies.md), and is mended there too.
