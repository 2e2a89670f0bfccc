# Masked regulars passed for first-time keys

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H310)
- **Test:** `RareRowsTest.firstTimeKeysGetTheirOwnRisk`

**How it showed.** First-time customers with a risk of 30% got 9%, and all rows 0.59 of their rate.

**Cause.** 2% of all keys were masked to the vector of zeros, which the 1% of real newcomers have too.

**Fix.** A fit counts a sample of the keys exactly. If far more occur once than a long tail would give, that column is not masked. [Rare rows](../rare-rows.md) has the figures. The test fails on bcc05fe3.

**Cost.** Regulars with few rows are still hidden after the first pass, and then dilute the newcomers.
