# The working memory of ended threads piles up for as long as half an hour

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, while tracing the long nights
- **Reproduction:** none
- **Test:** `ScratchTest`

**How it showed.** In the sixth night a gateway's native buffers rose from 61 to 81 MB in 35 minutes of faults. We found this cause by reading, and did not measure its part in that.

**Cause.** Each attempt has new threads, and each thread has its own `Scratch`. That of an ended thread is freed only by a full collection, which a small node makes every 20 to 30 minutes.

**Fix.** Scratch comes from malloc, and a virtual thread that waits for its owner's end frees it. A piece that is outgrown is freed at once. We saw the test fail without this, with 1,360 MB still mapped.

An earlier fix let a new thread inherit the scratch of one that had ended. We took it back after one failure of `WarmUpTest`, which has [two other causes](warm-up-left-out-transposed-integers.md).

**Cost.** A virtual thread waits for each thread and each kind of scratch that it has used. A call that finds its scratch large enough does what it did before.
Other native buffers are still left to the collector, such as the half megabyte in which an attempt stages its versions.
