# An outage of the catalog could fail an `INSERT` as an internal error

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises, on a84f818c
- **Reproduction:** none
- **Test:** `StoreErrorsTest.anOutageOfTheCatalogIsNamedAndSaysThatNothingWasChanged`

**How it showed.** In seed 770737, during resets and a cut link, an `INSERT` failed as `GENERIC_INTERNAL_ERROR` with the text of `CATALOG_UNAVAILABLE`. It had changed nothing, but did not say so.

**Cause.** The record has no stack, so the path was found by reading. A statement's snapshot, its lease and its commit each name an outage. But to create a file, a node may have to read its copy groups from the catalog or record a new one (`GroupChooser`),
and a reader may have to look them up. The catalog's failure passed through the store as it was, and only [the store's own failures](store-failures-were-internal-errors.md) were given names.

**Fix.** It is named in the same place, whatever its path, and likewise only if the statement has begun no commit. An outage during a commit never gets that name. The test failed without the fix; the seed was not run again.

**Cost.** None.

**Second look.** Only read, not run. The new advice is given only once the statement's commit has been ruled out, and the commits of tables, commands and attached catalogs are all recorded for that. No path was found on which "nothing was changed" is false.
