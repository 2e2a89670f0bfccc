# Training from attached tables

**The problem.** A source had to be stored tables, since a job reads it again after every failure, and for each new spool. A team whose data is in Iceberg had to copy it each night, which no schedule of ours can do.
Batches depend on the rows' values alone, so any way to read the same rows again gives the same bits. The options below were weighed, and not timed.

| Option | Verdict |
|---|---|
| Copy the tables when a job starts | Nobody could take the rows away, but it is the nightly copy again, of perhaps 40 TB for a job that samples a hundredth |
| Rewrite the query with `FOR VERSION AS OF` | It does not reach into views or folders. It also brings the snapshot's schema, which lacks every change of columns since the last write |
| Pin the table's metadata file | Writers delete those after a number of commits, long before the snapshot expires |
| **Pin where the engine asks the connector for a table** | It sees every table, however it is named. An Iceberg pin is a snapshot's id and the schema of that moment |

A folder's pin is its files, with their sizes and times, and its columns. A list of a million files fits in no record, so pins are in a file of the store, and the recipe has their digests.

**A file can be replaced under its name.** A check before the scan leaves a gap, and workers would need two more requests for each split. So the gateway lists the folder once *after* each scan, and the scan counts only if nothing has changed.
Only the partitions that it read are compared, or else deleting last year's would fail a job on last month's. Times may be kept to the second, so [a file on S3 is also held to its ETag, and a listing waits for any other fresh one](bugs/file-replaced-within-its-second-was-read.md).
A file on a mount is [held to its time of change](replaced-files.md). So is [each file of an Iceberg snapshot](bugs/replaced-iceberg-file-went-unnoticed.md).

**What would have been missed.** Scoring analyses a model's query for the types that a `TRANSFORM` expects, and for its time zone. That would have made every prediction depend on the store, and on a table that may be gone. The pins' file therefore has the query's columns.

**Waiting or failing.** Every error of a connector was a passing one, so a missing file would have been tried for ever. A file that is missing or refused is now final, damage is tried five times, and the rest of I/O is waited out.
We first went by the error's code. The test's outage then failed its job at once, because the engine reports whatever happens under a view as the user's invalid view.
