# Weaknesses of tables, files and backups: fixed, or a limit, and why

The outside check of 45dc9e81 listed these from our own documents. A *limit* here is one that no change of ours removes, or only at a price that is worse. [A second reader](#a-second-readers-verdicts) has judged each argument.

## Fixed

| Weakness | Fix | What is left, and why |
|---|---|---|
| A stored `t$versions` hides the listing | [The upgrade renames it](bugs/stored-table-stands-in-for-a-listing.md) | |
| A merge fails a table's only writer | [Its record waits for statements that are being analysed](bugs/merge-failed-a-stalled-writer.md) | A gateway that the leader cannot call for 90 s, but that still commits. Nothing tells it from a dead one, and waiting for that would keep merged files for ever. The statement changes nothing, and says so |
| A read by time beside a rename | [The table is found by its id](bugs/read-by-time-missed-a-commit-before-a-rename.md) | A name means the table that has it now, also with `AS OF`. That is one answer for each table |
| An attached file is replaced under a `LIMIT`, or within a second | [Its time is compared before any rows pass](bugs/limit-missed-a-replaced-file.md). [On S3 each read is held to the listed ETag](bugs/file-replaced-within-its-second-was-read.md), and without one a listing waits until a write would give a young file another time | Without an ETag: a program that gives a file of the same length its predecessor's time, or a store whose clock is over ten seconds behind ours. Inodes and times of change differ between the mounts of one share, so two nodes cannot compare them. [That was too hasty, and both are mended](replaced-files.md) |

## Limits

**`INSERT ... WHERE NOT EXISTS` can double a key.** A cure was built in 57097aff: an `INSERT` that had scanned its own table was checked as a `MERGE` is, and counted as one for others. It lost, and was taken out before any release, because it breaks [P23](promises.md):
an `INSERT` conflicts with nothing. Programs that follow the released manual send no `INSERT` again, and every one that reads its table, be it only for `max(day)`, could have begun to fail, and to fail a `DELETE` beside it. Starting it again unseen would keep P23, but a restart keeps its plan and its snapshot.
Each of the two statements gives the right answer for its snapshot, as the manual says. **`MERGE` is the way to keep a key unique** (`ConcurrentWritesTest.mergesInsertEachKeyOnce`), and `appendsThatReadTheirOwnTableDoNotConflictEither` now holds the promise for such an `INSERT`.

**Another program overwrites a commit in Weft's Iceberg folder.** Whoever may write there may also delete every file, and a file system has no lock that binds a program which does not ask for it. Programs that follow Iceberg's rule, never to replace a version, lose the race instead.
What Weft can do is notice, and it refuses the table (`OtherPeoplesFilesTest.aCommitThatAnotherProgramHasOverwrittenIsNotLostInSilence`). To keep its own copy and put that back would destroy the other program's confirmed commit in turn.

**History gives way on short disks.** A disk holds only so much, and replaced rows and new ones compete for it. To keep the old ones would refuse the new, and a `DELETE` or `DROP`, which is how one makes room, would then free none for a day.
What goes was replaced or dropped by a confirmed statement, and a user who needs versions at any price sets `keep_versions`, which never gives way. Not run again; `HistoryKeeperTest` has it.

**A recovery from an old catalog names deleted files.** Nobody tells the cluster that a gateway's disk was copied, so to serve every such copy it could never delete a file. The changes since that copy are what is lost, and they went with the newer disks.
No answer is wrong: the command lists the tables beforehand and asks, and their reads fail. Not run again; [the bug's file](bugs/recovery-from-an-old-disk-names-deleted-files.md) has the tests.

**An old release in a newer folder.** We started 45dc9e81 on a folder of this release. It refused, changed nothing, and this release then read the table. The loss takes 93ebad7 in a folder of ad0d0f4c, which both say format 1. Both are released, and no code of ours runs there.

**What an upgrade does not repair.** A deletion in a large Avro file was stored as a position within its part, without the part. It is bit for bit a right deletion of an earlier row, so a repair would have to guess which row to destroy. Likewise a time that ORC stored a second late is a valid time.
These files lie in the user's storage, where other engines read them and an upgrade should not write. An empty maximum in ORC could be recognised, but only for a text that begins with many times the last character of Unicode, which is no character; we left it.
A view from before 45dc9e81 has no note of the columns that its sources had. `EarlierViews` [binds it](binding-views.md) to those of the upgrade's day, or of the backup, before a source can change. A swap before that day left no trace, and stays.

**A list of manifests that is cut between unusual blocks.** Avro has no end mark, and Iceberg records neither the list's length nor, for all writers, its entries. Such a list is byte for byte a whole one whose snapshot miscounts its files, and Iceberg's own library miscounts
([the proof](bugs/miscounted-snapshot-can-pass-for-a-shortened-one.md)). So a reader must choose whom to wrong. To refuse all would close sound tables that every other engine reads. To be misread, a file must end exactly at a block's marker, from a writer that neither counts its manifests nor ends blocks as Java, Python, Rust and C++ do. Not run.

**Backups are not encrypted.** A backup must open when the cluster and its secret are gone, so its key would be one more thing whose loss loses everything. The storage does this with keys that the operator already keeps, and Amazon's S3 does so unasked. The nodes' disks have the same rows in the clear.
We took a backup: its folders have the mode 700, and its own files 600.

**A changed password during an outage.** A gateway that is cut off from the majority cannot know of the change. It can refuse everyone or believe what it last knew, and refusing would shut out the operator who has to see which gateways are missing. It believes only for the list of jobs and that status, and for no table. Not run.

## A choice, and no limit

**Traffic between nodes is in the clear without `--encrypt`.** The default could change. [It costs](tls-links.md) a job 4% of its speed and 8% more processor time on two local nodes, has never run on many machines, and turns each worker's `/ready` into HTTPS, so that existing probes would fail after an upgrade. We have not changed it.

## A second reader's verdicts

Someone who wrote none of the fixes judged each argument, by reading. The paragraph on `INSERT` is that reader's own.

| Argument | Verdict |
|---|---|
| What is left of the merge, and of the read by time | Accepted. The first changes nothing and says so, and the second has one answer |
| A replacement on S3 within a second | No limit. A read can be made conditional on the ETag that the listing gave, in our own layer over S3. [That has since been built](bugs/file-replaced-within-its-second-was-read.md) |
| Another program overwrites a commit | Accepted. Nothing binds a program that may write there, and the loss is not silent |
| History gives way on short disks | Accepted. No current row goes, and `keep_versions` holds what must stay |
| A recovery from an old catalog | Accepted. The bytes are gone, and the operator is told before agreeing |
| An old release in a newer folder | Accepted. No later code can run there |
| Deletions in Avro and times in ORC | Accepted. The wrong bytes are valid ones. The empty maximum could be mended, and no real text has it |
| Older views | No limit, as the text admits. The fix is to note their sources' columns once the engine has started after an upgrade, and it has since been built (`EarlierViews`) |
| A list of manifests that is cut | Accepted. The two cases have the same bytes |
| Backups are not encrypted | A choice, and no limit. A passphrase that an operator may give is the known fix, and its loss would then be the operator's own risk. The default is right |
| A changed password during an outage | Accepted. A gateway that is cut off cannot know, and the old password reaches no table |
| Traffic in the clear | Accepted as a choice: a new default would break released probes |
