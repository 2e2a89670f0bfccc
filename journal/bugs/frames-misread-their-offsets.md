# Frames misread offsets that vary, or are large or wide

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/windows`

**How it showed.** A `ROWS` frame was empty if the first row's would be. A decimal offset of 1 was unbounded in `DECIMAL(25, 0)`. A `GROUPS` offset beyond the integers did not end within 15 s. A row pattern with a long `multimap_agg` missed its match.

**Cause.** Each is in the table of [mended faults](../../sql/trino/README.md#mended-faults).

**Fix.** `OperatorMends`, `RewriteMends.narrowOffset` and `AggregateMends.copyLinkedValues`.
