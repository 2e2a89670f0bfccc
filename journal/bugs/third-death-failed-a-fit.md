# The third death under its scan failed `CREATE MODEL`

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M315)
- **Reproduction:** none
- **Test:** `ClusterFeedsTest.aFitOutlastsFiveFaultsButNotAFailureThatNoneExplains`

**How it showed.** A fit failed at the third worker that died under it, where five restarts are promised.

**Cause.** It had three tries, as had a refit's comparison and a count of epochs. One fault can cost two.

**Fix.** They share `Retries`, for which a try does not count if a node came or went during it, up to twenty in all. Eleven plain tries would also do, but would delay the error of an outage as many times. The test fails without the fix.

**Cost.** A fit to all rows still begins again at each fault.

**A second tester.** The finder's case holds: on four nodes, `CREATE MODEL` was still running after four deaths of workers under its scan. It was not awaited to its end. [What is left](each-fault-begins-a-fit-again.md) has a test.
