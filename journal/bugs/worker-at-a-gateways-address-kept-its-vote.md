# A worker at a former gateway's address kept its vote from ever being replaced

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aWorkerAtTheAddressOfAGatewayDoesNotKeepItsVoteFromTheNext`

**How it showed.** A gateway was drained, and its machine came back as a worker before the new gateway started. That one waited for ever for a vote, also after the worker had been drained, and the cluster stayed on two votes of three.
An empty worker at a dead gateway's address did the same. All three cases of the test failed without the fix.

**Cause.** A vote counted as vacant only while the record of its address said that a gateway had been removed. A worker's joining replaced that record, and its leaving deleted it.

**Fix.** If no vote is vacant in that way, a new gateway gets one at whose address no gateway is a member, and none answers. That also mends a cluster that is in this state already. The voters change by joint consensus, as before.

**Cost.** A gateway that has been given its vote, and falls silent before it has ever joined, can lose the vote to another that asks for one.

**Second look.** On real processes, an empty worker took a drained gateway's address, a new gateway then got the vote, and the cluster went on after another gateway was killed. A fourth gateway, for which no vote was vacant, did not get in. The test passed 12 times of 12 on busy cores.
