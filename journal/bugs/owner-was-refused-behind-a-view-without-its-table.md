# A model's owner was refused its contents once the table behind its view was dropped

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the checks of the promises (N71)
- **Reproduction:** none
- **Test:** `ModelContentsTest.aStoredSourceChanges`

**How it showed.** The owner could read them again only after the view had been dropped too.

**Cause.** An owner need not be able to run a source whose table is gone, but a view reports that with an error of its own.

**Fix.** `SourceRights` looks at that error's cause. The rights to the view, and to whatever the table has become, are checked as before.

**Cost.** None.
