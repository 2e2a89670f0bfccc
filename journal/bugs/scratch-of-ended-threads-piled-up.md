# The kernels' working memory piled up from attempt to attempt

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `ScratchTest`

**How it showed.** In the sixth night a gateway's native buffers rose from 61 to 81 MB in 35 minutes of faults. We found this cause by reading, and did not measure its part in that.

**Cause.** Each attempt has new threads, and each thread has its own `Scratch`. That of an ended thread was freed only by a full collection, which a small node makes every 20 to 30 minutes.

**Fix.** A new thread inherits the memory of one that has ended, unless the collector has taken it.

**Cost.** One more load each time a kernel takes its scratch, and a lock at a thread's first use. We did not measure that.
