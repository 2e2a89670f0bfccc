# The address of a refusal answered for any statement

- **Area:** sql
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of the client protocol
- **Reproduction:** none
- **Test:** `ProtocolTest.theAddressOfARefusalTouchesNoStatement`

**How it showed.** A request without a password, with a statement's id in the address [that repeats a refusal](npm-client-took-a-refusal-for-success.md), got the rows of that lookup, or made that write fail. No release had this bug.

**Cause.** The gateway's filters act on the id in each reply, since Trino replies only to whoever knows a statement's secret address. The new address has no secret.

**Fix.** Its reply has a type of its own, on which no filter acts. A fresh id would not do, since strangers could then push the outcomes of real writes out of the gateway's memory.

**Cost.** None.
