# A window that slid over a joined table passed for a changed column

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a second reader of the comparison of origins, before any release had it
- **Reproduction:** none
- **Test:** `VerdictsTest.aWindowThatSlidesOverAJoinedTableChangesNothing`, `twoJoinsThatDifferOnlyInTheirDatesAreToldApart`

**How it showed.** A nightly `REFIT` of `customers c JOIN orders o ... WHERE o.day BETWEEN ...`, with each night's dates, was not published. With `JOIN features f ON ... AND f.day = DATE '...'`, or a sum over the last days, the column also lost its weights.

**Cause.** A joined table's conditions are part of its columns' origin, with their constants. Of two windows that overlap, neither has all of the other's rows, so the values could not clear them.

**Fix.** Dates that are written out are no part of an origin, and queries that agree on the keys that both have are alike. [The journal](../inputs-that-change.md#a-second-reading) has the cases.

**Cost.** A window that is made longer by its dates alone is not noticed, as it never was for a query's first table. A refit whose origins differ may take one more scan of each query.
