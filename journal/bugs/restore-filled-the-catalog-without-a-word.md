# A restore into a smaller gateway succeeded, and then no `INSERT` did

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3
- **Test:** `DamagedBackupsTest.aRestoreSaysThatItHasFilledTheCatalog`

**How it showed.** A backup with 19 MB of definitions was restored into a node of 1 GB, whose catalog may hold 16 MB. The restore reported success, and `INSERT` failed with "The catalog is full".

**Cause.** A restore never asked the quota.

**Fix.** It warns, and says how much more memory the gateways need. The tester proposed to refuse. We did not, since the data can be read meanwhile, and since jobs may take a catalog past its quota, whose backup the same machines must be able to restore. The test needs the new parameter, so it was not run on the old code.
