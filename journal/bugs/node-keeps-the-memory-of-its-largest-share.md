# A node kept the memory of its largest share of a job

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `MemoryPoolTest.aPoolThatHoldsLittleAgainGivesItsPagesBack`

**How it showed.** [The long night](../testing.md#a-long-night) allows a gateway 30 MB more in an hour. In the sixth, one that trained throughout gained 47 MB, of which compiled code and classes were about 8. Most of the rest was outside the JVM's own account. In later runs the job's pool, which lies there, had between 8 and 92 MB resident, and fell only with a new attempt.

**Cause.** A node's share changes as tiles shift and nodes leave. `MemoryPool` kept every page that it had touched until the attempt ended, and booked it against `--memory`. A gateway that first leads or trains late in the night also compiles and loads some 20 MB of code for that. No test shows that part.

**Fix.** At the end of an iteration, and at most every ten seconds, a run gives back each page of 2 MB that has stayed free since it last looked. Pages that each iteration frees and takes again are thus left alone.
The run's account keeps its claim to them until the attempt ends, so that a share which returns finds room. With the sweep taken out, the test found 66 MB resident. No test shows that a run calls the sweep.

This does not by itself make a night pass. A gateway that really has a larger share late in the night still holds more, and [the heap and compiled code](resident-memory-creeps-through-a-night.md) are as they were.

**Cost.** Freeing a block sets a few bits. Pages that are needed less often than every ten seconds, such as those of a version that is being saved, are cleared by the kernel each time. We did not measure either.
