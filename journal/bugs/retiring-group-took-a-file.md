# A retiring group could take a file and then be deleted

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.aRetiringGroupTakesNoFileOfALaterLeaseThoughItsHoldersHaveNotHeard`

**How it showed.** By reading. The test shows a file going to a retiring group whose holders have not heard of it. Had they then missed a round, the group would have been deleted, and a commit would have named a file in no group.

**Cause.** A holder admitted a file by a view as new as the group's entry, while maintenance counts on one as new as the file's lease.

**Fix.** The holder's view must have reached the lease.

**Cost.** At most one read of the catalog by each holder for each lease, if its view is behind.

**Second look.** By reading, a holder whose view has reached the lease has also seen every earlier change of the group. Nothing was found.
