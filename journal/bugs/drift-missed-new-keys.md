# Drift did not see that all keys were new

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H309)
- **Test:** `MovingDataTest.driftSeesKeysThatAreNew`

**How it showed.** When 20,000 customers' codes came in lower case, `drift` said 0.03 and false.

**Cause.** Keys were counted in 256 buckets, which any two large sets fill evenly.

**Fix.** A fit keeps the 256 keys with the lowest hashes. Among later keys in that range, the share that is new is compared with the share that had occurred once. A stored model with over 2,048 keys has no such record, and answers NULL. The test fails on bcc05fe3.

**Cost.** About 5 kB of encoding for each embedded column. Of 20,000 keys, only one row in 80 is looked at, so small inputs show nothing.
