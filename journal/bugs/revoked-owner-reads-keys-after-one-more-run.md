# A revoked owner can see his model's inputs and keys again by training it on other rows

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fixes, on f9a896e9
- **Reproduction:** none
- **Test:** `RightsTest.norOnceNoVersionOfTheOldRunIsKept`, `RightsTest.norAfterARenameOrInACloneOrAnImport`, `RightsTest.norOfAnUntrainedModelOnceAnothersViewHasClosed`

**How it showed.** After the `REVOKE` he replaced his own view, kept only one version, and trained for one iteration. The 200 keys of the closed table, the inputs and the encoding were then open to him. He had been allowed to see them all before, and no row is read anew.
He needs no further run if he read the table through another's view, which has closed with its author's rights while his grant on it stays. He can then list his old batches too, until that grant is revoked.

**Cause.** Only the runs of kept versions record which tables they read. The encoding and the keys outlast them.

**Fix.** [Checking the kept runs](revoked-owner-read-keys-by-dropping-a-view.md) was the first attempt. Now a model has a `Provenance`, to which its fitting and each job add the ids of their tables and digests of their views. A clone inherits it, and an exported file carries it. Whoever asks for the model's source must be able to read each of those that still exists, directly or through another user's view that was read with it.

Remembering whole frozen queries would be more exact, but they grow with every night, and analysing them may need files that are gone. Remembering tables alone would shut out everyone who reads through a view.

Two things are left. The migration knows only the runs of kept versions. And if one query read a table both directly and through another's view, the right to that view is taken for enough once no version of that run is kept.

**Cost.** About a hundred bytes of the catalog for each different set of tables and views. Dropping another's view now closes the sources of the models that it fed, while its tables exist.
