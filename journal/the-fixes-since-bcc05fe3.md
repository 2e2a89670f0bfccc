# The fixes since bcc05fe3

[The index](bugs/README.md) has gained 172 files, of which 16 are open. The README lists every open bug that has a test. Each group of fixes was then tried by someone who had not written it, and every such try found a further bug, several of them caused by a fix. The mends of those have mostly had no second try.

## Open, and without a test

| What | Where it is written down |
|---|---|
| A query starves beside 60 clients that insert single rows (A305). It is not traced | Only here |
| A very wide, deep network predicts a rare label about a tenth too low, in any precision (N208) | [Dither](dither.md) |
| A class that becomes rare needs a refit, and may then overshoot (N209) | [Rare rows](rare-rows.md) |
| An announced gateway waits minutes for a departed client's transaction (N233), and a new leader counts manifests one by one (N235) | [Checks](promise-checks.md), [the night](estate.md) |
| Splits wait uninterruptibly for a footer, an interrupted unload leaves its query running, and a command whose connection is dropped waits for ever (N237) | [Admitted faults](admitted-faults.md) |
| A mended operation can move held-out rows at old dates and extreme values (N210), and listings that lag can hide a replaced file (N214) | [Attached sources](attached-sources.md) |
| Four internal errors of the engine | [Upstream fixes](upstream-fixes.md) |

## Leads that nobody has shown

- A failing disk that no node can replace keeps its group from settling, so a complete newcomer may never count as sound, and `weft away` may wait for ever.
- During a swap of voters, a drained gateway that still runs in a core can vouch for a restart.
- `GRANT` and `DROP USER` judge their sender by name again at their commit.
- A dropout rate that depends on the iteration is not refused outside 0 to 1.
- The index of `drift` for a heavy-tailed array reached 4.3 on the fitted rows themselves.

What the fixes cost has not been timed against bcc05fe3, except that reading a merge back makes a fold 23 to 33% slower.
