# One lost manifest kept the drain of every dead node from ending

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B26, which holds now
- **Test:** `StoreNodeTest.aDeadNodeDrainsBesideALostManifestThatItNeverHeld`

**How it showed.** The drain of a dead node that had never held the damaged table ended only when that table was dropped.

**Cause.** While any manifest was unread, a group settled only on a report from each of its members.

**Fix.** If every unread manifest is lost, and the writes from before the move have ended, a silent leaver is not waited for. A holder that had all the group's files must still have reported. A manifest whose holders are only down is still waited for, and the drain names it.

**Cost.** None.

**Second look.** By reading, a silent leaver can be let go with the only good copy of a file that a lost manifest lists, if the other holders have lost theirs too. It does not delete that copy while the manifest is needed, and is taken back in when it returns.
