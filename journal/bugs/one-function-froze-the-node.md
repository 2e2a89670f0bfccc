# `SELECT beta_cdf(1e30, 1e30, 0.5)` froze a whole node for 19 s

- **Area:** limits
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G9, which holds now
- **Test:** `FullHeapTest.aLoopOverNumbersNeitherFreezesTheNodeNorOutlivesItsQuery`

**How it showed.** The node sent no heartbeats, the leader changed, and a job lost its attempt.

**Cause.** The loop was in a library without checkpoints, and with the serial collector a counted loop has no safepoints, so the next collection held every thread until it ended.

**Fix.** The launcher always asks for safepoints in counted loops, and `org.apache.commons.math3` gets checkpoints.

**Cost.** Up to about 4% of the products' speed on nodes with the serial collector; the others had such safepoints already. `weft bench kernels PRODUCTS ELEMENTS` ran on one core of an idle AMD EPYC, three times each in turn at ad0d0f4c and b68abdac. A forward product of 256 x 3900 x 3900 made 91.3 to 93.5 GFLOP/s before and 88.3 to 91.2 after, and a gradient of 3900 x 512 x 3900 made 89.6 to 91.4 before and 86.0 to 92.0 after. The element-wise kernels did not change beyond their spread.

**Second look.** On the smallest nodes we ran that loop as a constant, in a `VALUES`, within `TRY` and through `inverse_beta_cdf`. Each stopped when it was killed, and another user's queries took at most 0.2 s meanwhile. By reading, the launcher gives the flags to nodes of either collector.
