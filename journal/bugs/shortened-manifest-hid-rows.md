# A shortened file of Avro hid rows of an Iceberg table, and the next write made that final

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U10, which holds now
- **Test:** `DamagedTablesTest.aFileOfAvroThatLacksItsEndIsRefused`

**How it showed.** Without its last 20 bytes, a manifest or a list of them gave no rows, or brought deleted ones back. An `INSERT` built on the short list.

**Cause.** Avro's reader takes an `EOFException` for the end of the file.

**Fix.** `WholeAvroReader` fails unless its last block ends at the file's recorded length. That covers data files too. A list has no recorded length, so one that ends between two blocks is held against its snapshot's counts of files.

**Cost.** Writers record some lengths and counts wrongly, so [further counts](sound-iceberg-tables-were-called-shortened.md) must clear a sound file.
