# A query that is stopped while it fills a shared cache fails those that wait for the same entry

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `CheckpointAgentTest.aQueryThatWaitsForAStoppedLoaderGetsItsEntry`
- **Known issue:** A query can fail with "The query has ended" if another, which needs the same compiled expression or type at that moment, is cancelled and takes over 300 ms more to build it. Run it again.

**How it showed.** By reading, and in the test, which has a cache of its own. It was not seen on a node. It gives an error, and no wrong answer.

**Cause.** [A checkpoint stops a cache's loader](../stopping-queries.md) after 300 ms, and the cache hands the loader's failure to every thread that waits for that entry.

**Fix.** None was tried. To let every loader finish would bring back statements that cannot be stopped. Those that wait should load the entry themselves, but Trino asks its caches in about thirty places, in three ways.

**Cost.** None.

**For users.** A query can fail with "The query has ended" if another, which needs the same compiled expression or type at that moment, is cancelled and takes over 300 ms more to build it. Run it again.
