# After a rack's outage, all copies stayed in the other rack for good

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B12, which holds now
- **Test:** `StoreNodeTest.copiesSpreadOverTheRacksAgainWhenARackReturns`, `StoreNodeTest.newFilesSpanRacksOfUnequalSize`, `StoreSimulationTest`

**How it showed.** A rack that returned after over a minute deleted its copies, and got none back.

**Cause.** Racks counted only when a newcomer was chosen.

**Fix.** A group that lies in one rack gives its last place to a node of another that has room. That also moves files written during the outage. With racks of unequal size, a home group that would lie in one rack borrows a node from another.

**Cost.** With two racks each holds a copy of everything, so a small rack fills first. An existing cluster with uneven racks moves copies after the upgrade.

**Second look.** A tester read for a move that never ends, or that costs a copy when the other rack goes away again. Nothing was found.
