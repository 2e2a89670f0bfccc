# `DROP TABLE` in an attached folder was said to have failed although the table was gone

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, as a cousin of what a tester of the clients and connectors found, on 8d073bea
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aDropThatHasTakenEffectSucceedsAlthoughItCannotDeleteTheRows`, `OtherPeoplesFilesTest.oneThatOtherEnginesMayNotSeeYetSaysSoAndIsFinishedLater`

**How it showed.** In the first test, S3 refuses to delete the data files of an Iceberg table or of a folder of Parquet. The statement failed with the server's reason, but the table no longer existed.

**Cause.** A drop takes effect when its versions or its manifest are deleted. A failure of any later step was reported as the statement's.

**Fix.** Those steps go through `LakeFolder.tidy`, which only logs a failure, as the removal of a failed write's files already did. An Iceberg drop lists the versions once more, since a writer may have added one. If that listing fails, it reports an unknown outcome; the second test was not run without this fix.

**Cost.** Only the gateway's log tells that the files of a dropped table are still there.

**Second look.** Each request of a drop on S3 was refused in turn, and each one that writes or deletes also lost its answer, for Iceberg and for Parquet. In these 96 cases no drop that had taken effect was called a plain failure, and none that succeeded left its table.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
