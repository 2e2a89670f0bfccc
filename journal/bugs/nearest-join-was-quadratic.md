# A NEAREST join took time in the square of a key's history

- **Area:** SQL
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside check
- **Reproduction:** A206
- **Test:** `NearestJoinTest`

**How it showed.** Joining 40,000 shipments to the latest of 27,000 readings of three depots took many times as long as the same answer from a window.

**Cause.** Trino pairs each row with all earlier rows of its key, and then ranks the pairs.

**Fix.** `SearchNearest` ranks the candidates once, and the join finds the nearest by binary search. [The journal](../as-of-join.md) has the design, and the shapes that keep Trino's plan.

**Cost.** All candidates are sorted, also those of keys that no left row has.
