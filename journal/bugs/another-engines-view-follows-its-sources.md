# Another engine's view follows its sources when their columns change

- **Area:** sql
- **Class:** WRONG
- **State:** open
- **Found by:** reading [what binding leaves](../binding-views.md#what-is-left) (N219)
- **Test:** `RightsTest.anotherEnginesViewTakesNoOuterColumnForALostOne`

**How it showed.** A view in an attached service filters by a subquery. Once that subquery's source has lost a column, its name means the outer query's column, and the filter lets every row pass. Columns and fields that change places can swap values likewise.

**Cause.** Such a view has no record of the columns that it was made for, so it is bound anew for each read. The same holds for a view from before format 4 whose source was missing at the upgrade, until that source is back and the view is bound, within a minute.

**What was weighed, and not tried.** Noting the sources at first sight would make a read write to the catalog, would miss every change before that, and would give other rows than the engine that owns the view. Refusing all such views would break those that work. For our own, to refuse until they are bound only moves the first sight by a minute.

**Until it is fixed.** Replace the view through Weft, which binds it.
