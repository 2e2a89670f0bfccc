# `SELECT beta_cdf(1e30, 1e30, 0.5)` froze a whole node for 19 s

- **Area:** limits
- **Class:** HANG
- **State:** fixed
- **Reproduction:** G9, which holds now
- **Test:** `FullHeapTest.aLoopOverNumbersNeitherFreezesTheNodeNorOutlivesItsQuery`

**How it showed.** The node sent no heartbeats, the leader changed, and a job lost its attempt.

**Cause.** The loop was in a library without checkpoints, and with the serial collector a counted loop has no safepoints, so the next collection held every thread until it ended.

**Fix.** The launcher always asks for safepoints in counted loops, and `org.apache.commons.math3` gets checkpoints.

**Cost.** KERNELS
