# The only gateway silently forgets changes if its log loses whole entries at its end and its mark is lost too

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `LoneGatewayTest.aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt`

**How it showed.** The test takes the last entry from the log and deletes `cluster/raft/confirmed`. The gateway starts.

**Cause.** [A log without its mark](stump-without-its-mark-passes-for-whole.md) is accepted if it looks whole, since the first release wrote no mark.

**Fix.** None yet. A folder of a later format could be refused without its mark, at the price of a stop when only the mark is lost.

**Until it is fixed.** Use three gateways, or check the last changes after repairing the only one's file system.
