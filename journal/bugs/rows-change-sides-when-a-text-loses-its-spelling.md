# Rows change sides in a holdout when ids such as `'007'` become numbers

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** an independent test of holdouts
- **Reproduction:** none
- **Test:** `VerdictsTest.rowsKeepTheirSidesWhenIdsWithLeadingZerosBecomeNumbers`
- **Known issue:** If text ids with leading zeros or capitals become numbers or UUIDs, the holdout is split anew without a word. Give them their old spelling in the model's query.

**How it showed.** A table was rewritten with `bigint` ids for texts of six digits. The next batch of 3,000 had 583 rows that had been held out. UUIDs in capitals gave 592, and plain digits none.

**Cause.** `Retyping` hashes a value in its column's earlier type, and so spells 7 as `'7'`. Nothing records how the texts were spelt.

**Fix.** None. The scan that fits a model could note which types would give its texts back, and a job refuse any other. Refusing all would also stop the sources whose rows do keep their sides.

**Cost.** None.

**Until it is fixed.** Keep the type of such a column, or create the model again.
