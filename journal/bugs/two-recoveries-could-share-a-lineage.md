# A recovery that lost an earlier one could use its revisions again, and nobody noticed

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aRecoveryThatLosesAnEarlierOneEndsInALineageOfItsOwn`

**How it showed.** By reading. Workers that had seen the lost recovery would take the new catalog's revisions for ones that they already had.

**Cause.** A lineage is numbered by the minute. A gateway that missed a recovery chooses the same number within that minute, and a lower one if its clock is behind.

**Fix.** Random bits would not do, since the new lineage must also be the greater. But the workers now [show up any history that was lost](old-disks-under-most-gateways-go-unnoticed.md), and the doubt names the revision that they saw. The next `weft recover` chooses a lineage beyond that.
The test meets the case only when both of its recoveries fall in one minute, as they mostly do.

**Cost.** In this case the operator runs `weft recover` twice.

**Second look.** The doubt and its overruling were read for a lineage that is equal, lower and higher. Nothing was found.
