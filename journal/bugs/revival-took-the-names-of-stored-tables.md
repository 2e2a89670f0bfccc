# A stored program with a table named like `b_silent` was refused

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** reading the fix of D203
- **Test:** `RecipeTest.theRevivalTakesNoNameThatIsInUse`

**Cause.** The revival of dead units made `MINIMIZE` define tables with the endings `_silent` and `_revived`. A program of 45dc9e81, or a group of its inputs, may have such a name already.

**Fix.** The ending grows until no table has it. These tables are in no version, so nothing relies on their names.

**Cost.** None.
