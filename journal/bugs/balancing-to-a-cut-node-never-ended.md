# The balancer moved groups to a node that could not fetch, again and again

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of [a fix](repair-clung-to-a-node-that-could-not-fetch.md), before its release
- **Test:** `GroupUpkeepTest.aNewNodeThatCannotFetchIsLeftAloneForAnHour`

**How it showed.** A new worker was cut off from the other workers. Every 68 seconds the same four groups were moved to it and taken back, and a sound newcomer dropped and restored its copies each time. Nothing was lost.

**Cause.** The fix gives such a node up after a minute. The leader forgot that once the group had settled without it.

**Fix.** For an hour the leader moves nothing to it for balance or for racks, and a repair prefers others. The test was seen to fail without that.

**Cost.** A node whose link is mended waits up to an hour for its share. A new leader tries it once more.
