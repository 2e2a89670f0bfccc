# A page of a mapped scratch file that came back damaged silently changed the weights

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** I1, which holds now: both files were damaged on both nodes, and both jobs reached the quiet fingerprint in their second attempt
- **Test:** `PagedRowsTest`, `ClusterFeedsTest.sampledRowsThatComeBackDamagedFromTheirMappedFileAreNotFed`, and its two neighbours

**How it showed.** After a page of zeros in the file of a large segment of sampled rows, or in the file of vectors beyond a node's allowance, the job finished and published other weights.

**Cause.** Only spilled blocks had a checksum. The two mapped files were read in place, and are never synced.

**Fix.** Both now lie in an `OverflowFile`, which hands out `PagedBytes`. Every read copies the units that it touches and checks the copy, so a page cannot change between the check and the use.
The checksums stay on the heap: one that lay beside its row would go back in time with a lost write. A write checks the rest of its unit first. Damage is a `ScratchException`, which sends the job back to its last commit.
The cousins had the same fault, and are mended: the hash index of the vectors, and a scan's two temporary files, for drawn rows and for held-out rows (`ScratchExtent`). So had [the spills of queries](damaged-spills-changed-answers.md). All six tests were seen to fail first.

**Cost.** Each access to a paged vector copies and checks at least 1 kB, and each read of a paged row at least 256 bytes. The checksums take 1/256 and 1/64 of those files' sizes on the heap. What fits in memory is not checked. The loss of speed was not measured.

**Second look.** By reading, every use of the two mapped files goes through a checked copy, memory that is used again gets new checksums, and a segment is read only after all its writers have ended. The reused buffer for a replaced row is copied before it changes. Nothing was found.
