# `weft recover` asked nothing if a table's copies were damaged but had their length

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M312)
- **Test:** `StoreNodeTest.aSearchFindsOnlyFilesOfWhichOneCopyCanBeReadWhole`, `aNodeWithStrayCopiesIsUncountedWhileAManifestIsOutOfReach`

**Cause.** The search went by a data file's name and length, and read only manifests.

**Fix.** It reads one copy of each file whole, in calls of two seconds. Each file is first asked of one of its holders, so that they share the work. A file that only pieces of several damaged copies could mend is listed as lacking.
The advice to drain no node after a recovery is now a rule: a drain of a running node is refused while it has copies outside its groups and a manifest is out of reach. The test was seen to fail with the fix taken out. No test sends that `DRAIN` itself.

**Cost.** A recovery reads all data once before it asks. By arithmetic, 40 TB on 400 nodes at 200 MB a second take eight minutes. That was not measured.
