# A refit overlooks an id or a feature that it takes from another table's column of the same name

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Found by:** an independent test of refits
- **Reproduction:** none
- **Test:** `VerdictsTest.anIdFromTheOtherSideOfAJoinSplitsAnew`
- **Known issue:** A `REFIT` does not notice that its query takes a column from another table, if both stored columns have the same name. If that is the `id`, held-out rows change sides without a note.

**How it showed.** A refit from `shipments.id` to `customers.id`, over the same join, listed no change and was published. Through a column of another name, the same ids gave the note that the holdout is split anew.

**Cause.** [A formula](refit-overlooks-what-its-query-derives-otherwise.md) ends at the names of stored columns, so that a model can move to a copy of its table. It also takes all values of a `VALUES` list for one.

**Fix.** None yet. Naming the tables that both queries read would tell these apart, but not the two sides of a table's join with itself, and it would let columns start afresh when a model moves between those tables.

**Until it is fixed.** Create a new model when its `id` changes. Give a feature that changes its meaning a new name.

**Cost.** None.
