# `weft local start` hung beside a full or a draining node

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y9)
- **Reproduction:** none
- **Test:** none

**How it showed.** The cluster served, and the command went on waiting.

**Cause.** It waited until the engine gave every node queries.

**Fix.** It also accepts a node that serves, and is sick or draining.
