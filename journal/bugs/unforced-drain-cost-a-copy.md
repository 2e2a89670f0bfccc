# A drain without FORCE cost a copy if the spare machine was full

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q4)
- **Reproduction:** none
- **Test:** `StoreNodeTest.aDrainThatIsNotForcedWaitsUntilTheSpareMachineHasRoom`, `RegroupingTest.plans`

**How it showed.** `weft drain` copied nothing, and said that the node could be switched off. Two lost disks then lost a table.

**Cause.** Machines were counted once, whatever their room. From then on every drain was treated as forced.

**Fix.** The member's state says whether its drain is forced. If not, it stays in each group until enough others do, and the drain says what it waits for.

**Cost.** Such a drain waits while the spare machine is full, failing or down.
