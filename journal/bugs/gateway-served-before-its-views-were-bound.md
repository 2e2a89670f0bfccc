# After an upgrade with many views, a gateway served before they were bound

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Test:** `EarlierViewsTest.theStartWaitsForAllViewsWhileTheyAreBeingBound`

**How it showed.** With 400 large views of bcc05fe3, a table was built anew as soon as the upgraded gateway served, with its row's fields in another order. A view late in the alphabet gave the cost for the price, and went on doing so after the gateway was killed and started. The same view under an early name was right. 2,000 small views also took too long, with three gateways on four busy cores.

**Cause.** The start waited 30 seconds for all views together. The catalog as it was at the start, against which the rest are bound, is held only in memory.

**Fix.** The start waits for as long as another view is bound in each 30 seconds. One that hangs still holds it up no longer than twice that.

**Cost.** The first start after an upgrade takes as long as binding does. Behind views that hang or fail for 30 seconds on end, as while an attached catalog is down, others are still bound only after the start.
