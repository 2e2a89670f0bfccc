# A task that was stopped while it sent its last pages kept their memory booked for good

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `HeapMendsTest`

**How it showed.** By reading; it was not seen on a node. The test gives the mend one of the engine's real buffers and a failure, and fails if the mend does not close them.

**Cause.** Since [the heap is looked at before each piece of a page](shared-long-value-ended-a-node.md), sending can fail in a task that was stopped. The engine's operator then skips handing its buffers back, and they are booked to the task, which nothing closes. Each such query would have shrunk the node's pool.

**Fix.** `HeapMends` closes the buffers when their last pages cannot be sent, and lets the failure go on.

**Cost.** None.

**Second look.** By reading the change, the failure always goes on to the engine, so no rows can be dropped silently. Nothing was found.
