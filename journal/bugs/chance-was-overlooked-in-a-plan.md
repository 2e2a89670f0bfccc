# Chance in a lateral join or in a table function's argument was overlooked

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (O4)
- **Reproduction:** O4
- **Test:** `UsedTwiceTest.chanceInTheArgumentOfATableFunctionIsDrawnOnce`, `UsedTwiceTest.theUsesOfAnyOtherQueryShareItsRows`

**How it showed.** `TABLE v EXCEPT TABLE v` had rows, and `repeatable_results` refused nothing.

**Cause.** Trino's list of a plan's expressions lacks a lateral join's condition. Arguments and versions are evaluated before there is a plan.

**Fix.** The list is mended for all who use it. Where an evaluated part calls a function of chance, the plan gets a condition that is always true and calls `random()`.

**Cost.** None.
