# A query that was stopped while it filled a shared cache failed those that waited for the same entry

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `CacheMendsTest.aQueryThatWaitsForAStoppedLoaderGetsItsEntry`

**How it showed.** By reading, and in a test with a cache of its own. It was not seen on a node.

**Cause.** [A checkpoint stops a cache's loader](../stopping-queries.md) after 300 ms, and the cache hands the loader's failure to every thread that waits for that entry.

**Fix.** Trino asks its caches in about thirty places, but all lead to one method of Guava's, which `CacheMends` wraps. A thread that has waited tries again if `Stops` knows the failure as a reason to stop another.

**Cost.** One more call in each lookup that may load.
