# Maps and rows that `UNNEST` padded with NULL got an internal error

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a review of [Trino's later fixes](../upstream-fixes.md#a-second-reading)
- **Reproduction:** none
- **Test:** the script `answers/lists`

**How it showed.** One `UNNEST` fed another, which padded its maps or rows. A lookup failed with `Index 513 out of bounds`, and the rows could not be sent to another node.

**Cause.** The inner one gets its values as parts of one block. The NULL that it added to a part shared the whole block's tables of keys, or had the fields of the next row.

**Fix.** `OperatorMends` copies the part out first.
