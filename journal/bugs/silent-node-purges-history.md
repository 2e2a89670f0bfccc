# Restarting a roomy node beside one short disk purged all history

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y1)
- **Reproduction:** Y1, which holds now
- **Test:** `HistoryKeeperTest.aSilentNodeIsNoSignThatRoomIsShort`

**How it showed.** One disk of three was short. After another node had been away for 30 s, all dropped tables and most versions were gone.

**Cause.** The median was taken of the nodes that had answered.

**Fix.** Every node that stores files counts, and one that is silent or whose disk has failed counts as roomy. The log names what does go early, and `weft status` counts it.

**Cost.** While half of the nodes are silent, history may not give way on the others.
