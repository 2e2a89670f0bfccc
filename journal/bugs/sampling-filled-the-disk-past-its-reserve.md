# A job's sampling filled the disk to its last byte

- **Area:** store
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H14, which holds now
- **Test:** `TemporaryFileTest`, `ArchitectureTest.everyScratchFileKeepsToTheDisksReserve`

**How it showed.** With 324 MB free, a `TRAIN` took the disk to 0, though 256 MB are kept for the catalog.

**Cause.** Five classes each opened their own scratch file, and none looked at the disk.

**Fix.** Sampled rows, held-out rows, segments, vectors and the executor's spills all use `TemporaryFile`, which asks `DiskReserve` before it grows. Scratch stops above the reserve, by 64 MB and a quarter of its own size, so the node goes on taking files. The job stalls and names the full disk. The first test fails if the file does not ask the reserve, and the second if a class opens a scratch file of its own as those five did.

**Cost.** A job needs over 320 MB free on a node to write any scratch file there.

**Second look.** By reading, each file may grow by 2 MB between two looks at the disk, which the 64 MB above the reserve cover for some thirty files at once. The test of the architecture notices only a scratch file that is opened with `DELETE_ON_CLOSE`.
