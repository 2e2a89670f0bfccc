# Two MERGEs inserted one key into two partitions of an Iceberg table

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.twoMergesCannotInsertOneKeyIntoDifferentPartitions`

**How it showed.** A table was partitioned by `status`. Two upserts of the new key 5 overlapped, one with 'open' and one with 'done'. Both were confirmed, and the key was there twice.

**Cause.** Trino looked for conflicting commits only in the partitions that a statement had written, not in those that it had read.

**Fix.** Only the statement's condition on the table narrows that search. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** Of two overlapping changes to different partitions, the later now fails, unless its `WHERE` or `ON` compares the table's columns with constants that rule the other's rows out.

**Second look.** A tester ran overlapping merges of one key, also into an empty table, and the later one failed. Overlapping updates of two partitions were both confirmed, and changes to one partition conflicted.
