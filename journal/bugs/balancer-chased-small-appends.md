# Beside small appends, the balancer moved a new group every two seconds, without end

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** `weft bench night`
- **Reproduction:** none
- **Test:** `GroupBalancerTest.smallAppendsToAFullTripleAreNotChased`

**How it showed.** In under five minutes of a night, four nodes made and moved over a hundred copy groups. Each stays in the catalog for as long as history names a file of it, and each move left a fourth copy among the leaver's kept files.

**Cause.** A small table's files all go to one triple. Its nodes were fuller than the fourth, and its large groups were too large to move. So the balancer took the largest that would fit, which held the last two seconds' appends.
That evened nothing out, and the next append made a new group in the same place. The proof that no group goes to and fro holds, but says nothing of new ones.

**Fix.** A group with less than 2 MB of tables' files is not moved to even out. That is the size below which a group is always open. We saw the test fail without this: all of a hundred appends moved.
A minimum that follows the tolerance would have been wrong, since a node's older groups are much smaller than that, and together hold most of its bytes.

**Cost.** Nodes may stay uneven by what their groups of under 2 MB hold. Strays of any size are still folded back.
