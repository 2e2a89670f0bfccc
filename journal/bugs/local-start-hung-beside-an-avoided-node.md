# `weft local start` hung beside a node that was full, draining or away

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y9)
- **Reproduction:** Y9
- **Test:** `LocalStartTest`

**How it showed.** The cluster served, and the command went on waiting.

**Cause.** It waited until the engine gave every node queries.

**Fix.** It also accepts a node that serves, and is sick, draining or away. The first fix had missed the last, as an independent test of the catalog found.
