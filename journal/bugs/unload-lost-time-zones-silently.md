# An unload to Parquet dropped time zones without a word

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the study of troubles that other loaders have had
- **Reproduction:** none
- **Test:** `UnloadTest.parquetSaysWhichZonesItCannotKeep`

**How it showed.** 10:00 in Oslo came back as 09:00 UTC. Only the documents said so.

**Cause.** Parquet has instants, but no zone for each value.

**Fix.** The command names the columns whose zones were not UTC, and the formats that keep them.

**Cost.** None.

**Second look.** None yet.
