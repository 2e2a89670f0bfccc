# A small node's resident memory creeps up for hours under a steady load

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none; [the long night](../testing.md#a-long-night) shows it
- **Test:** `IdleMemoryTest.theSameStatementAgainAndAgainTakesAtMostThriceWhatItHolds`, which shows the heap's part
- **Known issue:** On a node of one or two cores, resident memory grows by 2 to 3 MB a minute for hours, mostly with garbage. We have not seen it pass `--memory`, so let each node have all of that.

**How it showed.** The long night allows 0.5 MB a minute, and has failed every time.

**Cause.** Two gateways were traced for two hours, with the JVM's own account of its memory every three minutes.

| Part | What it did |
|---|---|
| The heap | The serial collector enlarges its space for old objects rather than collect it: from 87 to 539 MB, of which 104 were live. After a collection it keeps five times what is live |
| Live objects | They went from about 120 to 145 MB, in caches that have bounds. The heap multiplies that |
| Compiled code and classes | They gained 20 to 45 MB, more and more slowly |
| What the JVM does not account for | It went from about 120 MB to between 180 and 225. We suspect that the C library keeps huge pages around freed blocks of the model, and have not shown it |

**Fix.** One was tried, and taken out again. Every three minutes a node collected its old objects and gave back all but twice the live data. Its memory was then about 400 MB lower than in the first night, but grew all the same.
And on starved cores that pause took 2.5 s, deposed the leading gateway, and failed `PromisesTest`.

What is left to try is G1 on small nodes too, since it collects old objects without such a pause, and model blocks that do not come from the C library. Both would cost training some speed.

**Cost.** None.
