# A replica that failed again just after it was reopened needed both other gateways

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `RejoinRuleTest.aGateThatResumesCanHandItsPromisesOnBeforeAnyoneHasAskedIt`

**How it showed.** By reading, in a search for ways in which `FailedStepsTest` might fail. It was not seen in a cluster, and the test covers only the gate.

**Cause.** A reopened replica takes over the promises of the one before, but handed them on only once somebody had asked whether it was caught up, which could take 50 ms. After a second failed write within that time, its successor had to ask the other gateways.
With one of three down, that stopped the catalog until it was back.

**Fix.** The replica is caught up from the moment that it takes the promises over.

**Cost.** None.

**Second look.** By reading, promises are taken over only where the log bears them out, and never after a recovery has changed the folder or another process has taken the address. Nothing was found.
