# A refit was published though it predicted otherwise

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (T2, T8)
- **Reproduction:** T2, T8
- **Test:** `VerdictsTest.aFeatureThatIsDerivedOtherwiseStartsAfreshAndIsPublishedOnceItIsLearned`, `VerdictsTest.theEmptyTextKeepsTheWeightsOfNull`, `VerdictsTest.newTermsThatMovePredictionsAreNotPublished`

**How it showed.** `REFIT TRANSFORM (ln(1 + km) AS km)` listed no change, and 29% of production's classes changed. A plain refit that took on the empty text changed 25%, and one that took on a map's large terms 2.6%.

**Cause.** Whether predictions stay was decided from names and types alone. The empty text got the weights of `(other)`, though it had been fed as NULL.

**Fix.** `PredictionCheck` scores 2,048 rows with both versions, for a widening too, and takes rows with new values first. `Derivations` compares two transforms on all rows, and a feature that differs starts afresh. A new category gets the weights by which it was fed.

**Cost.** One more scan for a refit or a widening, and another for a changed `TRANSFORM`.
