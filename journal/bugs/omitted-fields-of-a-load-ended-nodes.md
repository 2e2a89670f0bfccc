# A load whose rows left out their fields ended every node

- **Area:** files
- **Class:** CRASH
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `FieldParserTest.aRecordCannotLeaveOutMoreFieldsThanFitInMemory`

**How it showed.** Four records of under 8 MB, each a map of 650,000 empty objects, were loaded into a map of rows of 100 decimals. Both nodes of the cluster, which had 1536M each, ended. The test shows the missing refusal without a cluster, and was seen to fail.

**Cause.** A field that is left out takes as much memory as any other, and so does each field of a row that is NULL. So the size of a record's text did not bound its memory. By reading, arrays of rows always had that gap, and [lifting the limit on maps](unload-wrote-what-was-too-large-to-load.md) widened it.

**Fix.** The parsers of one record count the fields that it leaves out, at any depth and in all its columns together. Beyond a million the record is a bad row. Maps of 750,000 plain values loaded on the same nodes without harm.

**Cost.** That limit. An unload does not check it, and can pass it only with a million fields in the NULL rows of one record. Parquet has no such limit.

**Second look.** By reading, a field that is left out, one that is `null` and a row inside either are all counted, and an array or a map that is left out takes no more than one field.
