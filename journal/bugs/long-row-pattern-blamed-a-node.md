# A long row pattern failed as if its node had

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a test of the limits of memory
- **Reproduction:** none
- **Test:** `HostileClientsTest.aRowPatternThatOverflowsTheStackIsBlamed`

**How it showed.** `MATCH_RECOGNIZE` with `PATTERN (A{0,1500000})` said that a node had failed and that the statement could be retried, or only "Internal error". `A{0,10000}` was enough.

**Cause.** Trino spells a pattern out while it plans a task, and follows its steps by recursion. The stack's overflow was passed on as a fault of the node.

**Fix.** An overflow while a task is planned fails its query with `NOT_SUPPORTED`, and a message that names the cause.

**Cost.** None. Such a pattern still does not run.
