# A revoked owner can see his model's inputs and keys again by training it on other rows

- **Area:** access
- **Class:** HOLE
- **State:** open
- **Found by:** a tester of the fixes, on f9a896e9
- **Reproduction:** none
- **Test:** `RightsTest.norOnceNoVersionOfTheOldRunIsKept`
- **Known issue:** If a model reads a table through a view of its owner's, and he loses his right to the table, he can change that view and then see the categories and embedded ids that the model took from the table earlier. When you revoke such a right, drop the model too.

**How it showed.** After the `REVOKE` he replaced his own view, kept only one version, and trained for one iteration. The 200 keys of the closed table, the inputs and the encoding were then open to him. He had been allowed to see them all before, and no row is read anew.
He needs no further run if he read the table through another's view, which has closed with its author's rights while his grant on it stays. He can then list his old batches too, until that grant is revoked. The test shows only the first way.

**Cause.** Only the runs of kept versions record which tables they read. The encoding and the keys outlast them.

**Fix.** [Checking the kept runs](revoked-owner-read-keys-by-dropping-a-view.md) was the attempt, and this is what it leaves, together with a model that was never trained. A model would have to remember every table that it has ever read, which changes its record. That was not built, since this was found last.

**Cost.** None.
