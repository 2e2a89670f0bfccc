# Free text was told from keys by one mean

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H304, H307)
- **Test:** `RareRowsTest.remarksAreFreeTextWhateverStandsForNone`, `RareRowsTest.aLongNameThatOftenRepeatsIsAKey`

**How it showed.** Sparse remarks became keys if the other rows had `''`, and a risk of 0.8 got 0.13. Names of lanes with 125 rows each became bags of words, and lost their direction.

**Cause.** How often a text repeats was taken as the rows over the different values, which one common value inflates. Enough words made up for any repetition.

**Fix.** It is now the mean count in a sample of the different values, without the commonest few. Above ten, a text is a key. The test fails on bcc05fe3.

**Cost.** A fit keeps 256 counts for each column of text or keys. Stored models keep their encodings.
