# A drain cleared a worker for switching off that the catalog still needed

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the developers, by reading
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.noNodeMayLeaveThatTheCatalogNeeds`

**How it showed.** With a gateway and a witness down, a second witness was removed from the cluster.

**Cause.** A draining worker keeps its seat while no living one can take it, and its removal asked only about files.

**Fix.** A running node is removed only if [the rule for absences](away-allowed-a-stop-that-halted-the-catalog.md) lets it go, and `weft drain` says what it waits for.

**Cost.** None.
