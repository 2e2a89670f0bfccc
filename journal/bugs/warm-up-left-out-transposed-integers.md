# The kernels' warm-up left out transposed 8-bit operands, and its test failed now and then

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a full run of the suite on an overloaded machine
- **Reproduction:** none
- **Test:** `WarmUpTest`

**How it showed.** The test once found a kernel making garbage. We blamed [a change to scratch](scratch-of-ended-threads-piles-up.md), and took that back.

**Cause.** We reproduced two, and do not know which that run met.

- The warm-up never packed a transposed 8-bit operand, so the first real call linked that code. It made 99,808 bytes of garbage, and the test allows 100,000. With the present scratch it made 102,296, and failed.
- The warm-up gives up after a minute. With three JVMs on one core, four kernels were not compiled by then, and all three runs failed, with over 200 MB of garbage in one call.

**Fix.** The warm-up packs such operands too, and the most that any call made was then 37,200 bytes. The test gives it eight minutes, since it asks what the warm-up covers and not how soon. Its limit on garbage is the same, and a node still goes on after a minute.

**Cost.** Two more small calls in the warm-up.
