# A starting gateway waited for ever for a worker whose disk had been given up

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** a full run of the suite
- **Reproduction:** none
- **Test:** `MountedDiskTest.theCatalogKeepsANodeFromJoiningWithoutItsDisk`

**Cause.** A gateway [waits for its workers](restarted-gateways-wait-for-workers.md), but not for one at whose address an empty node speaks. A node that had been refused for its mount knew the cluster's id, and so did not count as empty. No release had this.

**Fix.** A node that is no member, and knows nothing that the catalog lacks, counts as empty. It costs nothing. The test now always restarts the gateway.
