# Rows changed sides, and derived features their meaning, when a column got another type

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of holdouts, and the developers' own notes (N25)
- **Reproduction:** none
- **Test:** `VerdictsTest.textIdsKeepTheirSidesInAnotherTypeOrAreRefused`, `VerdictsTest.aTransformThatNewTypesAlterNeedsARefit`

**How it showed.** A table was rewritten with `bigint` ids for texts of six digits. The next batch of 3,000 had 583 rows that had been held out. And once `n` was a `DOUBLE`, a job went on with other values of `n / 4` in its `TRANSFORM`, and on other sides if it had no id.

**Cause.** `Retyping` hashes a value in its column's earlier type, and so spells 7 as `'7'`. Of a `TRANSFORM`, only the results' types were looked at.

**Fix.** A version keeps its job's tables. If a type has changed since, `TypeChanges` derives the model's columns from those rows in the old types and in the new. Columns that decide sides must come out equal, and other numbers within 1% of their deviation. Otherwise `TRAIN` is refused, and `REFIT` starts the feature afresh, or refuses too if it is the id.
Noting the spellings at `CREATE MODEL` would have missed stored models and later rows. Computing in the old types would have refused the very values for which a type is widened.

**Cost.** Two more scans, once after such a change. If an attached table no longer has its old rows, today's are compared, and a text id that has become a number is refused however it was spelt. Rows that the last job did not read are not looked at.
