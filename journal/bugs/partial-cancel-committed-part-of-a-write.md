# A partial cancel committed a part of a write

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of the core
- **Reproduction:** none
- **Test:** `ProtocolTest.aPartialCancelLeavesAWriteWhole`

**How it showed.** After a request to a write's `partialCancelUri`, it succeeded. A replaced table of 400,000 rows had none, and a `DELETE ... NOT IN` that matches no row deleted 361,100.

**Cause.** Trino cancels a leaf stage so that its output looks complete.

**Fix.** A statement that writes ignores the request. A query still ends early, as its client asked.

**Cost.** None.
