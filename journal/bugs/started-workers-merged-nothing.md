# A worker merged nothing until a query had reached it

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y8)
- **Reproduction:** Y8
- **Test:** `SmallWritesTest.aWorkerMergesBeforeAnyQueryHasReachedIt`

**How it showed.** Beside a dedicated gateway, 40 small files stayed, and `optimize` failed.

**Cause.** A worker made its connector, which serves merges, for its first task.

**Fix.** It makes it when it starts.

**Cost.** None.
