# Sound Iceberg files counted as changed once their folder could not be listed

- **Area:** lake
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Reproduction:** none
- **Test:** `AttachedSourcesTest.aFolderThatCanNoLongerBeListedNeitherFailsAJobNorHidesAChange`

**How it showed.** A symbolic link was put into a table's folder on a mount after a job had pinned it. Queries went on, but `training_batch` said that a file had been changed, by the check that each of a job's scans makes.

**Cause.** Where the listing is refused, [the check](replaced-iceberg-file-went-unnoticed.md) asks for each file. That gave no tag, and a missing tag matched no pinned one.

**Fix.** On a mount such a file is opened, which gives its tag. So files outside the table's folder have one too. Passing over a missing tag was simpler, but would hide a replacement. The test fails without the fix.

**Cost.** One opening for each such file. By reading, a job on S3 still fails so if its keys lose the right to list while it runs.
