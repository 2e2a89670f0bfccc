# A small node of many cores refused a statement of many stages

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the last run of the outside scripts (O10)
- **Reproduction:** O10
- **Test:** `UsedTwiceTest.theyFitOnASmallNodeOfManyCores`

**How it showed.** With 20 cores and 512 MB of heap, a recursion of some 300 stages exceeded the memory limit, three times of three. No release had this bug.

**Cause.** [Queries had been held to two of those cores](many-threads-use-up-the-spare-regions.md), but each task was still divided for sixteen. We take it that the parts' memory now piled up while they waited, and did not measure it.

**Fix.** A task is divided for the cores that may run it.

**Cost.** None that we know of. The fix came after the last independent tests.
