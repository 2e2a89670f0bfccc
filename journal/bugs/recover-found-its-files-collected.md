# After `weft recover` from a gateway that was behind, a table that only had inserts could not be read

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B4, which holds now
- **Test:** `RecoveryTest.theFilesThatTheSurvivorNamesAreStillThere`

**How it showed.** Inserts merged the table's manifests while one gateway was down, and the old ones were deleted. The recovered catalog still named them.

**Cause.** The collector went by the newest catalog alone.

**Fix.** Each round asks the gateways whether they have its revision. While one that runs has not, nothing is deleted, [for up to a minute](stuck-gateway-stopped-all-collection.md). While one is down, all files of leases that had begun by then are kept, which covers dropped tables and models' versions too. Later files are collected as usual, so a job does not fill the disks. That ends when the gateway is back, replaced or drained, and `weft status` says so.
A gateway that loses all the others while it is catching up [goes back to where it began](recovery-from-a-half-caught-up-gateway-lacks-files.md). No files are kept for an old copy of a disk, or for accepted damage.

**Cost.** Dropping an older table frees nothing while a gateway is down, and a new leader keeps all that is older than itself. Each round makes one more call to each gateway.

**Second look.** That last case was not covered at first. It was forced in a test, and then fixed.
