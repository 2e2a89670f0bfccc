# A node whose folder had lost its identity joined as a new one, and deleted its copies

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none; the documents admitted it
- **Test:** `StartingTest.copiesWithoutAnIdentityAreRefusedAndLeftAlone`

**How it showed.** By reading. Someone who removed `cluster` from three nodes' folders, say to reset the catalog's log, destroyed every file whose copies were on those three.

**Cause.** A folder without an identity counted as empty, whatever else it held. The new node belonged to no group, so its copies were garbage.

**Fix.** A node does not start on a folder that has copies and no identity, and writes no new identity there. The message names both ways on. That also covers a `store` on a disk of its own beside a system disk that was replaced.

**Cost.** Such a node waits for an operator.

**Second look.** By reading, the check comes before anything is written to the folder, and a folder with either copy of the identity is no new node's. But a `store` that could not be listed, such as a link to a disk that is not mounted yet, passed for empty. The node wrote a new identity, and its next start would have deleted the copies. That is now refused too (`StoreWithoutAnIdentityTest`).
