# One large sort filled a node's disk, and stopped everybody's writes

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G10, which holds now
- **Test:** `BoundedSpillsTest`

**How it showed.** On disks of 1 GB, one `ORDER BY` left 95 MB free. Inserts failed, and a job went through 15 attempts.

**Cause.** Trino looks at the disk only when it begins a spill file, and knows nothing of the reserve.

**Fix.** `BoundedSpills` asks `DiskReserve` as each page is spilled, and fails the query. In the reproduction 466 MB stayed free, and the job kept its attempt. The test fails if the spills bypass the reserve. Only the reproduction shows that the engine uses this class.

**Cost.** A node's queries together may spill about four fifths of what is free above 320 MB.

**Second look.** By reading, all of a node's spill files share one `DiskReserve` and are charged by what the whole node has spilled, so many queries get no further than one. Nothing was found.
