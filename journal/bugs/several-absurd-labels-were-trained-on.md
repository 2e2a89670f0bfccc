# Four or more different absurd labels were trained on

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the journal (N23)
- **Reproduction:** none
- **Test:** `ScalingFitterTest.severalDifferentAbsurdLabelsAreWild`

**How it showed.** Among labels from 0 to 100, three of a billion or more were skipped, but four set the scale and were trained on.

**Cause.** Six honest large orders [had once been skipped](../unseen-and-wild-values.md), so more than three different labels were never wild, however far out.

**Fix.** As many labels may be wild as values of a feature: nine, or one in a thousand. More than three must lie 50 times as far out, which is about 5,000 times the range of the rest. The six orders lay at 2,000.
That line is a judgement, since no number says whether it is honest. What more rows have is not wild, but a part of the data.

**Cost.** New models of such rows get other bits. Stored ones keep their encodings.
