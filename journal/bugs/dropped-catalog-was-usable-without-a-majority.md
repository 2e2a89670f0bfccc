# A gateway without a majority went by the attached catalogs that it had last known

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none; the outside check listed it among the admitted faults
- **Test:** `UnattendedTest.withoutAMajorityListingsFailWithinTheDocumentedTimeAndJobsAreStillShown`

**How it showed.** By reading. Where no password is asked, a gateway that was cut off still listed and read a catalog that the majority had dropped or replaced, and said that a new one did not exist. So did gateways that had stopped because of old disks.
The test was not run without the fix.

**Cause.** The look at the attached catalogs fell back on the gateway's own copy of their records.

**Fix.** It fails with `CATALOG_UNAVAILABLE`, as a look at a table does. `system.jobs` needs no such look, and still answers.

**Cost.** Attached catalogs cannot be read or listed without a majority.

**Second look.** By reading the change, a look no longer falls back on the gateway's own copy, and the remembered failure lapses as soon as there is a leader. Nothing was found.
