# A node that could not start a thread ended saying that its heap was full

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `FullHeapExitTest.aProcessThatCannotMakeAThreadDoesNotBlameItsHeap`

**How it showed.** On a machine that had run out of processes, the node's last words sent its operator to the wrong limit.

**Cause.** The JVM reports both with an `OutOfMemoryError`.

**Fix.** The last words tell the two apart. The node still ends, since the thread that asked has died half way through its work. The test failed without the fix.

**Cost.** None.

**Second look.** By reading, only the message depends on the error's text, and the node ends in the same cases as before.
