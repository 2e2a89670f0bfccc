# `weft sql` did not say why it could not print a map whose keys are arrays

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, from a lead of the outside check of 377fade0
- **Reproduction:** none
- **Test:** `SqlCommandTest.aMapWhoseKeysTheDriverCannotReadGetsAdvice`

**How it showed.** `SELECT MAP(ARRAY[ARRAY[1]], ARRAY[1])` failed with only "Error fetching results". So did keys that are maps, rows or of the type `NUMBER`.

**Cause.** The protocol sends keys as text, and Trino's driver takes those of these types for Base64.

**Fix.** `weft sql` names the cause and the remedy, `map_entries`. Empty and NULL maps are still printed. Other programs still get their driver's own error; the server refuses nothing, since a client that reads the protocol itself can use such keys.
