# Among five gateways and one witness, two old disks and a paused leader could undo a confirmed change

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** reading the rule for restarts, while [a stop](returning-gateway-waited-for-a-dead-one.md) was being mended
- **Reproduction:** none. It was shown only in the model, with the rules of bcc05fe3
- **Test:** `WitnessSimulationTest.theVouchersPromiseAtARestartIsNeeded`, `RejoinRuleTest.aVoucherCountsOnlyOnceItHasPromised`

**How it showed.** A leader outside the core has an entry acknowledged by two members of the core, and is paused or cut off. Those two start on old disks, and the third member and the witness vouch for them. The leader then reaches the third, and confirms the entry with four gateways, of which two have it. The two, the fifth gateway and the witness elect a leader without it.

**Cause.** Only the witness promised a later term, and four gateways need no witness. Hearing all of the core guarded only against a leader inside it.

**Fix.** The gateways that vouch [promise that term too](../serving-with-the-nodes-that-are-up.md#a-restart-beside-dead-nodes).

**Cost.** One more call to each of them.

The written order was seen to lose a change under the rules of bcc05fe3. The test now has it without a core, and demands that a control loses.
