# While a gateway is down, dropping an older table frees no space

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.aDropFreesItsSpaceWhileAGatewayIsDown`
- **Known issue:** While a gateway is down, dropping a table or a model that is older than its outage frees no space, even on a full disk. Bring that gateway back, or replace or drain it.

**How it showed.** By reading, and then in the test. [P90](../promises.md) says that a full disk gets its space back within seconds, and earlier releases went on deleting a minute after a gateway fell silent.

**Cause.** It is the price of [another fix](recover-found-its-files-collected.md). A recovery may go on from that gateway's catalog, which still names the table, so its files are kept.

**Fix.** None that is safe. The files that an operator would drop for room are the very ones that such a recovery needs, and nobody can know beforehand that none will come. The old bug lost confirmed data, and was worse. Draining or replacing the gateway is how an operator says that none will.

**Cost.** None.

**Second look.** By reading, the argument holds: the files of a dropped table are just those that a recovery from the absent gateway would name. No small and safe fix was found.

**The argument in steps.** A gateway stops while its catalog names a table, which is then dropped. From here there are two futures. In one the other gateways live on. In the other they are lost, and `weft recover` goes on from the stopped one, which brings the table back. Until then no node can tell them apart, so the collector must act alike in both. If it deletes, the recovered catalog names a table that cannot be read. If it does not, the space stays taken.

**What would mend it.** That table's owner had given it up, so no confirmed data would be lost if the recovery dropped it again. For that the workers would have to keep a record of drops, which a recovery replays, and the collector would have to tell a drop's files from a merge's. Neither exists, and that was not attempted. So the bug is open, and not a limit.

**Until it is fixed.** Bring that gateway back, or replace or drain it.
