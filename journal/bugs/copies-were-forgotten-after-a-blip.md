# Copies that were out of sight for a moment were written off until a restart

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B19, which holds now
- **Test:** `StoreNodeTest.aFolderThatIsAwayLosesNothingAndItsCopiesCountAgainWithoutBeingWritten`, `StoreNodeTest.aLostFileIsBackAsSoonAsACopyIs`, `StoreNodeTest.aReadErrorOnEveryHolderIsNoLoss`

**How it showed.** The store's folder was away for a second, and its tables stayed lost.

**Cause.** A holder answered from its list of copies, which one failed read changed for good.

**Fix.** A holder that is asked always looks at its disk, and repair first tries the node's own copy. A read error or a missing folder is answered as "cannot read its disk", which can be retried, and never makes a file lost.

**Cost.** The answer to a read between nodes changed its form. A file whose every copy gives a lasting read error is never called lost, though its copies count as missing.

**Second look.** A tester read for a copy that is listed again while damaged, or after its deletion. It is read whole first, and listed under the lock that deletion takes.
