# After a leader is resumed from a snapshot, `weft recover` can give up its last confirmed changes although a running gateway has them

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the simulation of witnesses
- **Reproduction:** none
- **Test:** `ResumedGatewayTest.aRecoveryTakesTheConfirmedBranchEvenIfItsHolderWasNeverTold`

**How it showed.** A leader confirms a change with one follower and the witnesses, and is resumed before that follower learns of the commit. It writes another branch to the third gateway, and the witnesses are lost. A recovery takes the branch that most gateways have.

**Cause.** A recovery [prefers the branch that a gateway knows to be confirmed](recovery-passed-over-a-running-gateway.md). Here only the witnesses knew.

**Fix.** None yet. The command could ask the witnesses that still run, and otherwise have the operator choose.

**Until it is fixed.** Boot a restored gateway afresh, and start all workers before a recovery.
