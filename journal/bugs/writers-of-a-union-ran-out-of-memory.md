# A write from a `UNION ALL` ran out of memory on a small node

- **Area:** tables
- **Class:** PROMISE
- **State:** fixed
- **Found by:** running the earlier reproductions again, where it broke the set-up of Y11. It was never released
- **Test:** `WriterLimitsTest.manyWritersShareTheRoomForRowsThatWait`

**How it showed.** On a node of 1 GB and one thread, `CREATE TABLE AS` of six or more copies of a table of 38 MB exceeded the query's 198 MB. The release needs 99 to 123 MB for 6 to 24 copies.

**Cause.** A writer's limit was a core's share of a sixth of the heap. But each branch of a `UNION ALL` gets its own writer, and several run on one core. That went unnoticed while a plain table's writer held only a row group.
Since [rows wait for their neighbours](../row-order.md), it really uses its limit.

**Fix.** The writers of a node share that sixth, in `WriterMemory`. One that has more than an equal share, or finds it used up, encodes its waiting rows. No file ends earlier for that. The five statements now take 138 to 147 MB.

We first bounded only the sum, and four of the five still failed. The first writers filled the allowance, and those that came next needed their row groups on top of it. A file that was being finished also gave its bytes back too soon. Those two were mended together.

**Cost.** Where many writes meet on a node, their files keep a coarser order. That was not measured.
