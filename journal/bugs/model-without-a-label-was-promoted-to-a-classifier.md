# A model without a label was promoted to a classifier

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aModelWithoutALabelIsNotPromotedToAClassifier`

**How it showed.** A view got NULL for a probability, and after the next promotion that of another class.

**Cause.** `KeptLabel.alignedWith` compared labels only if both models had one.

**Fix.** It is refused.

**Cost.** None.
