# Each fault begins a fit to all rows again

- **Area:** jobs
- **Class:** PROMISE
- **State:** open
- **Found by:** the developers, who had [admitted it](../kept-samples.md#statements-keep-their-pieces-too) (N236)
- **Reproduction:** none
- **Test:** `ClusterFeedsTest.aFitGetsOnBetweenFaultsThatAreCloserThanItsScanIsLong`
- **Known issue:** Each death of a worker begins a fit to all rows, or the scan of a source that cannot be divided, again. While nodes restart more often than that scan is long, `CREATE MODEL` gets nowhere, and fails at its twentieth try. Run it once the restarts are over.

**How it showed.** In the test, a node comes and the scan fails whenever three quarters of the rows have been read. No fit ends. The test does not show the source that cannot be divided.

**Cause.** A fit's profile of the columns is made by one scan, and cannot be saved in pieces as a draw can.

**Fix.** None. The profile would need a stored form, whose pieces add up to the same bits however they were cut.

**Cost.** None.
