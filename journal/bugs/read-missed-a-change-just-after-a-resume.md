# A read could miss a change if its leader had been resumed from a snapshot within 100 ms

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ReplicaTest.aReadIsToldOfAnEntryAsSoonAsThatIsAcknowledged`

**How it showed.** It was an assumption of the guarantees. The test shows a follower that keeps an acknowledged entry from a leader's read. No real process was resumed.

**Cause.** To spare reads a wait, followers reported only what they had synced 100 ms before.

**Fix.** They report all that they have synced, as the simulation always had them do.

**Cost.** Among several gateways, a read waits for the commits that are under way. Beside 16 writers that [once took](../witnesses.md#measured) 4.5 and 9.7 ms, against 0.7. It was not measured again.
