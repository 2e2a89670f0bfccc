# A write whose client had gone committed after the client had looked for it, so that repeating it doubled its rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** A2, which holds now
- **Test:** `AbandonedWritesTest.afterSettlingOnlyAClientThatStillListensCanCommit`, `WriteOutcomesTest`

**How it showed.** A connection broke during a long `INSERT`. The client looked, saw no row, and repeated the write. The first one then committed too.

**Cause.** A statement outlives its client by two minutes, and committed without asking whether anyone still listened.

**Fix.** Every commit of a statement, be it of rows, a definition, a grant or a model, passes `WriteOutcomes`. It begins only if the client has asked for results in the last eight seconds, and otherwise waits for the next request.
Waiting alone cannot give certainty: a gateway may be paused between that check and its commit, or read an old request after a pause. So `SETTLE WRITES` rewrites a key of the user's in the catalog. Each commit requires that key to be unchanged, and is sent only once the
client has answered a reply that was made after the key last changed. No clock is involved in that. The first version of the wait kept one of the engine's few threads, and thirty silent clients stalled the gateway for two minutes; the test caught that, and `LongWait` now gives the thread back.
The tests use the new statement, so they were not run on the old build. With the wait and the fence taken out of the commit, the four tests of them in `WriteOutcomesTest` fail.

**Cost.** A new statement, and one small key `settled/<user>` for each user who sends it. A client that asks less often than every eight seconds has its commit delayed to its next request, and one that never asks again no longer commits.

**Second look.** A gateway was paused with ten writes under way, eight times, and no row appeared after the settling and the look; `weft load`, a long `INSERT` and a client that asked every nine seconds all committed. Reading found [a gap for attached catalogs](attached-commit-began-after-the-settling.md), and [another](attached-commit-outlives-the-settling.md).
In the later rounds no further write to that table ended on that gateway within its two seconds. That was [a bug of its own](fenced-write-held-up-its-table.md).
