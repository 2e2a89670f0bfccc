# A time that was cast to a short text was stored whole and read cut

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (M1)
- **Reproduction:** M1
- **Test:** `answers/casts.sql`, `UpgradeTest`

**How it showed.** `CAST(seen AS varchar(10))` read as a date in a table, but no filter found that date, and `DELETE ... WHERE day > '2026-01-01'` removed the rows of that very day.

**Cause.** Trino's casts of timestamps, and of times with a zone, ignore the length. Bounds and buckets were taken from the whole text, and the Parquet reader cut it.

**Fix.** The casts cut the text, and a table refuses any text beyond its type. Failing, as a date's cast does, would have broken stored views and nightly statements that show the right dates.
Older files are not rewritten, since earlier versions and backups have them too, and the catalog cannot tell which they are. `CutTimes` instead translates each condition into one on the stored texts. A widened column remembers its first lengths, and older files are still read by those.

**Cost.** Where buckets go by a `VARCHAR(n)`, a key of exactly n characters that looks like the beginning of a time is looked for in all buckets. A stored model [knows only the whole texts](stored-transform-lost-its-categories.md).
