# A refit overlooks an id or a column that its new query derives otherwise

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aRefitWhoseQueryHasOtherIdsSaysThatItSplitsAnew`, `VerdictsTest.aFeatureThatTheQueryDerivesOtherwiseStartsAfresh`, `VerdictsTest.aColumnThatCannotBeComparedKeepsItsWeightsButIsNotPublished`, `VerdictsTest.idsThatBecomeOtherTextsSplitAnew`

**How it showed.** With `id + 1000000 AS id`, 218 of 295 held-out rows were trained on without a note. With `1 - x AS x`, the refit was published.

**Cause.** `Derivations.changedBetween` compares only the two `TRANSFORM`s.

**Fix.** Checksums of the two queries cannot tell another derivation from another filter. So `QueryComparison` goes by each column's formula, which `FormulasOfColumns` reads from the plan, through views, subqueries, unions, aggregates and windows, down to the names of stored columns.

| The formulas | Then |
|---|---|
| Are the same, whatever the tables and the filters | Nothing has changed |
| Differ, but a checksum of each query finds the same values in the same rows | Nothing has changed |
| Differ over the same tables | The column is derived otherwise, as by another `TRANSFORM` |
| Differ over other tables, or the old query no longer runs | It keeps its weights, but the refit is not published. If it decides the rows' sides, a note says that the holdout may be split anew |

A `TRANSFORM` that turned the id into other text was overlooked too, since only columns of like types were compared.

**Cost.** Two more scans, if a formula differs. A refit that both rewords a formula and chooses other rows lets that column start afresh. Which rows a join pairs or an aggregate sums counts as data, like the rows of a table, and not as a formula.
Two cases of `MovingDataTest` stood for changed rows by changing the query; they now change the table, and assert the same.
