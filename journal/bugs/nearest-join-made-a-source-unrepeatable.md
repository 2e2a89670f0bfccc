# A source with a NEAREST join gave other weights on every run

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on a84f818c
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** Five clones of a model that joins each trade to its latest quote had five fingerprints, where some quotes had the same time. The script was not run without the fix.

**Cause.** Trino plans `NEAREST` as a ranking without a window, which `BreakTies` and `OrderTwins` did not know. So the first of the tied rows to arrive won.

**Fix.** Both now order such a ranking, by the other columns of the candidates and then by their bits. No query with a join is plain, so an older job with one is checked at the upgrade.

**Cost.** A source that uses a column of the nearest row whose type has no order is refused. A version that was trained on tied rows cannot be computed again, as before.

**Second look.** Five sources with tied rows, among them two such joins in a row, a filter above the join and arrays that hold NULL, each trained to one fingerprint three times on three nodes. A map of the nearest row was refused, as documented. Another source still differed from run to run: [an avg of intervals](mean-of-intervals-depended-on-the-order-of-rows.md) whose sum passes 2^53 milliseconds.
