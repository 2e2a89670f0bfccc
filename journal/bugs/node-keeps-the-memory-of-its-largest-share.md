# A node keeps the memory of its largest share of a job, and no long night has passed

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `MemoryPoolTest.aPoolThatHoldsLittleAgainGivesItsPagesBack`

**How it showed.** [The long night](../testing.md#a-long-night) allows a gateway 30 MB more in an hour. In the sixth, one that trained throughout gained 47 MB, of which compiled code and classes were about 8. Most of the rest was outside the JVM's own account. In later runs the job's pool, which lies there, had between 8 and 92 MB resident, and fell only with a new attempt.

**Cause.** A node's share changes as tiles shift and nodes leave. `MemoryPool` keeps every page that it has touched until the attempt ends, and books it against `--memory`. A gateway that first leads or trains late in the night also compiles and loads some 20 MB of code for that. No test shows that part.

**What was tried.** Three other causes are fixed, which [the night's account](../testing.md#a-long-night) names. Giving the pool's pages back was not built. It would have to leave alone those that each iteration frees and takes again.

**Until it is fixed.** Let each node have all of its `--memory`.
