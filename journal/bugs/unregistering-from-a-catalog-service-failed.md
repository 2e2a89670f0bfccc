# unregister_table failed in the catalog of a service

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableLeavesItsCatalogServiceWithItsFiles`

**How it showed.** By reading. It came with [the fix that counts a procedure as a commit](called-procedure-of-an-attached-catalog-was-no-commit.md), and was never released. The test was not run without the fix.

**Cause.** That fix took a procedure's first argument for the session. This procedure's is its second.

**Fix.** The session is found by its type.

**Cost.** None.

**Second look.** Only the change was read, and nothing was found.
