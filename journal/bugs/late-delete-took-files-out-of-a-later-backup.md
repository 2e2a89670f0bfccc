# A `DELETE` that reached S3 late took files out of a later, confirmed backup

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `ArchiveWriterTest.aBackupOutlastsADeletionThatArrivesAfterItsWriterHasEnded`, `S3TargetTest.aDeletionWhoseFirstTryHadNoAnswerMayStillArrive`

**How it showed.** An expiry's first tries had no answer, and the client's repeats succeeded. The table was undropped and backed up again. Then the first tries arrived, and the only backup could not be restored.

**Cause.** The notice of a deletion went as soon as the client returned, or its writer had ended.

**Fix.** The files of a try without an answer stay in a notice for 15 minutes by the target's own clock, which is how long Amazon takes a signed request. So do all those of a writer that ended while deleting on S3. A backup that needs one meanwhile uses its spare name.
The first test was seen to fail with the fix taken out.
