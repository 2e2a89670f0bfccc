# Files were collected that a gateway which was taken for down had just been told of

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.aGatewayThatIsTakenForDownKeepsTheFilesThatItWasSentDuringARound`

**How it showed.** By reading, and then in the test, which fails without the fix. A gateway is sent a commit in the midst of a round of maintenance, and nothing after it. Once the table was dropped its files went, and a recovery from that gateway [would have lacked them](recover-found-its-files-collected.md).

**Cause.** The round saw that the gateway's log had grown, but took its own, older snapshot for how far that could be.

**Fix.** The bound is the leader's revision after it has looked at the logs. A lease begins before any commit names its files, so that covers commits which are still under way, too.

**Cost.** None.

**Second look.** By reading, the bound covers whatever a gateway can have been sent. But one that was sent more than a round knew could also [pass for caught up too early](files-were-collected-before-a-catch-up-was-whole.md), which was mended.
