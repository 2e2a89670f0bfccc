# The search for repeated rows grew with the square of the source

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a trial of 45dc9e81 on tables larger than the nodes' memory
- **Reproduction:** B204, which holds now
- **Test:** `KeptScansTest.heldOutRowsAreThoseOfOneScan`

**How it showed.** With a holdout and no `id`, a job read its table 11 times.

**Cause.** A query counted the hashes in memory, and ran once for each range of them that fitted.

**Fix.** One scan puts the hashes on the nodes' disks, and they are counted in buckets, as those of batches are. That was needed for the search to be [kept in pieces](../kept-samples.md).

**Cost.** Nine bytes of disk for each row whose number matters, and three times that in a long scan.
