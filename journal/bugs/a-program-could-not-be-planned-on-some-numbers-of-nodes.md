# A valid program could not be planned for some numbers of nodes

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (S2)
- **Reproduction:** S2
- **Test:** `WideProgramsTest.areLaidOutOnOneToEightNodes`

**How it showed.** `TRAIN` of a network with `tanh(relu(x))` failed with a bare `NoSuchElementException` on two nodes or more.

**Cause.** Every receiver of partial sums was made to read the sender's gate, which it may not have. Only wide sums are decoded by it.

**Fix.** Only their receivers read it, and both ends of those are known to have it.

**Cost.** None.
