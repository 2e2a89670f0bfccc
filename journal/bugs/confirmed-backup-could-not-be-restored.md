# A backup with many emoji in its comments, or with one very large record, could never be restored

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `RestoreRulesTest.recordsFullOfCharactersBeyondTheBasicPlaneAreRestored`, `RestoreRulesTest.theLargestRecordThatCanBeWrittenIsRestored`

**How it showed.** `weft backup` ended well, and each `weft restore` failed with "A change to the catalog may take 1024 KB". It took 60 tables with comments of 2,000 emoji, or one with the longest comment that is accepted. Both tests failed without the fix.

**Cause.** A restore counted the characters of its batches, but a transaction writes an emoji as twelve bytes. And it stages a record with a longer key and more conditions than the transaction that wrote it had.

**Fix.** Batches are counted in the bytes that are sent. A transaction that stages a single record may take 256 KB more than any other. Both also hold for backups that exist already.

**Cost.** An entry of the catalog's log can now take 1.25 MB, where a message between gateways carries 2 MB.

**Second look.** On real processes, a backup of 60 tables with comments full of emoji was restored, and so was one with the longest comment that is accepted.
