# An announced stop did not wait for a write that named `system.jobs`

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** reading
- **Test:** `AwayGateTest`

**How it showed.** A gateway that was away took `INSERT INTO nights SELECT * FROM system.jobs` for an operator's statement. It would accept it and allow the stop all the same, which leaves the write's outcome unknown.

**Cause.** It looked for `ANNOUNCE` and the tables of `weft status` anywhere in the text, even in a string.

**Fix.** The statement must begin as an `ANNOUNCE` or as a query. A stop can still break a query of those tables, which is safe to send again.
