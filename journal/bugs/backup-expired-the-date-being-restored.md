# The nightly backup deleted the backup that was being restored

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `ArchiveWriterTest.aBackupThatIsBeingReadExpiresOnlyAfterwards`

**How it showed.** A slow restore of the oldest of seven backups failed with "missing or damaged", and that backup was gone.

**Cause.** An expiry asked nobody.

**Fix.** Each gateway notes the dates that it restores or checks, and an expiry asks them all. A mark in the target would also cover another cluster's restore, but a restore may have no right to write there. So that case remains. The test was seen to fail with the fix taken out.

**The first fix was not whole.** It kept the dates in the gateways' memory. A tester of it killed the gateway first, and let the nightly backup run before the restore was repeated: the date was gone. A restore now records its date in the catalog before it reads a file, and the record ends with its checkpoints (`RestoresTest.theBackupThatItBeganDoesNotExpire`).
