# Times just after 2262-04-11 were written to Parquet as times in 1677

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W11)
- **Reproduction:** W11
- **Test:** `UnloadTest.parquetRefusesATimeBeyondItsNanoseconds`

**How it showed.** The greatest time of pandas, rounded to a `timestamp(8)`, came back as 1677-09-21. Later times failed with only "long overflow".

**Cause.** Trino's writer checks its multiplication for an overflow, but not the addition after it.

**Fix.** `NanosecondRange` checks each page of an unload and of a write to an attached folder, at any depth, and names the column.

**Cost.** One more pass over columns of nanoseconds.

**Second look.** None yet.
