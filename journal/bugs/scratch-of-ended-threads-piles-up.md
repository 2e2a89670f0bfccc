# The working memory of ended threads piles up for as long as half an hour

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the developers, while tracing the long nights
- **Reproduction:** none
- **Test:** `ScratchTest`

**How it showed.** In the sixth night a gateway's native buffers rose from 61 to 81 MB in 35 minutes of faults. We found this cause by reading, and did not measure its part in that.

**Cause.** Each attempt has new threads, and each thread has its own `Scratch`. That of an ended thread is freed only by a full collection, which a small node makes every 20 to 30 minutes.

**What was tried.** A new thread inherited the scratch of one that had ended, and the test passed. In the next full run, on an overloaded machine, `WarmUpTest.realShapesNeedNoMoreCompiling` found a kernel making garbage.
The change lay on that kernel's path, so we took it back. That it was the cause is not shown.

**Until it is fixed.** Let each node have all of its `--memory`.
