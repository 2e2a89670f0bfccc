# The AUC took confident probabilities for ties

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case c of F6, which holds now
- **Test:** `RankingTest.tellsApartProbabilitiesThatAFloatWouldNot`

**How it showed.** `evaluate` gave 0.52 where the probabilities of `predict` give 1.

**Cause.** `Ranking` rounded each probability to a float.

**Fix.** It ranks doubles, which also tells apart probabilities near 0 and in the middle.

**Cost.** An entry of a partial result has four more bytes.

**Second look.** Read, with the ranks at 0, one half and 1 in mind; nothing was found.
