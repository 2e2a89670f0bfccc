# The working memory of ended threads piles up for as long as half an hour

- **Area:** limits
- **Class:** PROMISE
- **State:** open
- **Found by:** the developers, while tracing the long nights
- **Reproduction:** none
- **Test:** `ScratchTest`

**Cause.** Each thread's native scratch is freed only when the collector finds it.

**What was tried.** A new thread inherited the scratch of one that had ended, and the test passed. In the next full run, on an overloaded machine, `WarmUpTest.realShapesNeedNoMoreCompiling` found a kernel making garbage.
The change lay on that kernel's path, so we took it back. That it was the cause is not shown.

**Until it is fixed.** Let each node have all of its `--memory`.
