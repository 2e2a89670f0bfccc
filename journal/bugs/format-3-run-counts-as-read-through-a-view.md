# A model from format 3 can show a view's readers what it read of that view's table directly

- **Area:** access
- **Class:** HOLE
- **State:** open
- **Found by:** reading the code (N221). It has not been shown on a cluster
- **Test:** `ContentAgeTest.aForgottenRunOfFormat3TakesTheRightToItsTables`
- **Known issue:** If a model of format 3 read a table both directly and through a view, and kept no version of that run, the view's readers may see its inputs once its query reads only the view. Create such a model anew.

**Cause.** Format 3 recorded which tables and views a run had read, and not which view was around what. The migration takes each view to have been around each table.

**Why it is open.** The record of such a run is the same as that of one which read only the view, so no migration can tell them apart. Closing all of them would hide the inputs of every model of that format that reads a view, also from an owner who has only the view.
Closing only the records that no kept run explains would miss the plainest case, a `REFIT` from the table and the view to the view alone. Neither was built.
