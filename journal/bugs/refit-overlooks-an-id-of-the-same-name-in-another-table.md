# A refit overlooked an id or a feature that it took from another table's column of the same name

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of refits
- **Reproduction:** D209
- **Test:** `VerdictsTest.aColumnOfTheSameNameFromElsewhereIsAChange`, `VerdictsTest.anIdFromTheOtherSideOfAJoinSplitsAnew`, `VerdictsTest.aJoinThatIsWrittenOtherwiseChangesNothing`, `VerdictsTest.aLabelFromElsewhereIsListed`

**How it showed.** A refit from `shipments.weight` to `customers.weight`, over the same join, listed no change and was published, at an accuracy of 0.51 after 1.00. One from `shipments.id` to `customers.id` moved held-out rows without a note. We had filed this as a mere broken promise.

**Cause.** [A formula](refit-overlooks-what-its-query-derives-otherwise.md) ended at the names of stored columns, so that a model could move to a copy of its table. It also took all values of a `VALUES` list for one.

**Fix.** A column now also has an origin: its table, and the conditions by which that is joined. If the origin differs, the values decide. [The journal](../inputs-that-change.md#a-column-from-elsewhere) has the rules.

**Cost.** Up to three more scans of each query, if an origin differs. A model that moves to a table with other rows keeps its weights, but that refit is no longer published by itself.
