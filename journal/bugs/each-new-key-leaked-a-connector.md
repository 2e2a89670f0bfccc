# Each `CREATE OR REPLACE CATALOG` left a connector and its thread behind

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E18, which holds now
- **Test:** `FullHeapTest.theConnectorsOfKeysThatWereReplacedAreShutDown`

**How it showed.** After 653 changes of a key, the gateway had 500 more threads and refused statements for lack of memory.

**Cause.** Each version of a catalog got a connector, on gateways and on workers, and none was ever shut down.

**Fix.** `AttachedConnectors` holds them on every node. Whenever it makes one, it shuts down those that no transaction and no task uses, if they were superseded and not asked for in five seconds, or not asked for in ten minutes. Without the fix the test had not ended when we stopped it after 50 s.

**Cost.** A catalog that was idle for ten minutes may have to be connected to again.

**Second look.** Read, looking for a connector that is shut down in use. Transactions and tasks protect theirs. One that takes over five seconds to make while its catalog is replaced twice could be shut down before its statement has it, which would fail that statement; we did not provoke it.
