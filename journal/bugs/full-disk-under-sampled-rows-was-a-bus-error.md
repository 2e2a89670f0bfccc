# A full disk under the sampled rows was a bus error, which failed the job for good

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** I2, which holds now
- **Test:** `TemporaryFileTest.takesTheRoomOfMappedMemoryBeforeItIsUsed`, `StoreNodeTest.aReadErrorOnEveryHolderIsNoLoss`

**How it showed.** The job failed with "a fault occurred in an unsafe memory access operation", and the store wrote off a sound copy.

**Cause.** A large segment was mapped over a hole in its file.

**Fix.** Mapped memory comes from `TemporaryFile`, which writes it first and keeps to the reserve, so the job waits and names the disk. A copy whose read failed counts again once it reads well. The first test fails if the memory is mapped over a hole again, and the second if a read error counts as a missing copy.

**Cost.** A segment of over 48 MB is written with zeros before it is filled. That was not measured.

**Second look.** By reading, both mapped scratch files grow only by written zeros, and a segment that cannot get its room releases what it took. A file system that compresses or copies on write does not keep room for written zeros; none was tried.
