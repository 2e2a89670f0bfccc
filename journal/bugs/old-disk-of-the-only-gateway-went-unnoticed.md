# After a single gateway was put back to an old disk, what it confirmed afterwards was lost too

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B17, which holds now
- **Test:** `CatalogRecoveryTest.theOnlyGatewayOnAnOldDiskConfirmsNothingUntilTheOperatorDecides`, `CatalogRecoveryTest.aWorkerThatComesLateStillShowsUpAnOldDisk`

**How it showed.** The workers ignored the older catalog, and wrote to a copy group that it no longer had. A version that was committed then could never be read.

**Cause.** Nothing compared the workers' revisions with the gateway's.

**Fix.** Each worker is an `Onlooker`: it remembers, also on its disk, the latest state that it was shown. A gateway whose catalog lacks that state answers nothing more, also after a restart, until `weft recover` begins a lineage or the newer disk is back.
The first rule compared revisions with what the gateway's process had found at its start. It missed [a worker that came after another restart](late-witness-of-an-old-disk-is-not-believed.md), and was replaced by [one that also serves several gateways](old-disks-under-most-gateways-go-unnoticed.md).

**Cost.** The only gateway waits at its start until its workers have spoken, for five seconds at most. Each of them makes two more calls a second, and writes `cluster/seen.json` at most every two seconds.

**Second look.** No false alarm was found by reading, after a restart, a recovery, accepted damage or an upgrade. The two gaps of the first rule were forced in tests, and then fixed.
