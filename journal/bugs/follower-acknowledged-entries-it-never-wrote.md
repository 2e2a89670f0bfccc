# A follower with a slow disk acknowledged a new leader's entries without writing them

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `ReplicaTest.anEntryThatArrivesWhileAnotherAtItsIndexIsBeingSyncedIsWrittenBeforeItIsAcknowledged`

**How it showed.** It was found by reading Ratis 3.3.0, and then forced on one replica. While it synced one leader's entry, the next leader sent two others from the same index. It acknowledged both, and its log still ended in the old one.
So a change could be confirmed that only its leader held, and the follower could apply the old entry in its place. Among three gateways it takes a sync that outlasts an election, and a leader that has lost its own copy of the entry, as after a failed write. It has never been seen in a cluster.

**Cause.** Ratis knows the entries that it is writing by their first index alone, and takes any others that begin there for a resend.

**Fix.** A replica takes entries and images one message at a time, so nothing is being written when Ratis looks. A message whose turn does not come in three seconds fails, and its leader sends it again. Heartbeats do not wait.

**Cost.** None that was measured. A leader already waited for each answer before it sent more.

**Second look.** By reading, beside Ratis's own code: a call returns only after its entries are written and forgotten, and its wait cannot be interrupted, so the next message never meets one that is under way. A message whose turn does not come fails before Ratis sees it.
