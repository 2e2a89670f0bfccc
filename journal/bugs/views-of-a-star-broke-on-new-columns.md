# Views of `SELECT *` broke when an upgrade added columns

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (R2)
- **Reproduction:** none
- **Test:** `ScriptsTest`

**How it showed.** Stored views over `evaluate`, a model's versions and the system's tables were called stale.

**Cause.** A view's text keeps its star, and the engine wants as many columns as were stored.

**Fix.** `ViewMends` then selects the stored columns by name, as the script `answers/views.sql` shows. Nothing stored changes. Views whose rows a new column could change, as with `DISTINCT *` or `UNION`, needed [another fix](some-views-of-a-star-go-stale.md).

**Cost.** Such a view is analysed twice, and its own `ORDER BY` counts only with a `LIMIT`.

**Since then** [one mechanism](views-still-saw-new-columns.md) has replaced this fix, with its limits and its cost.
