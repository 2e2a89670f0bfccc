# A write's reply that was asked for again late got a 404 from a busy gateway

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside test of 45dc9e81
- **Reproduction:** none
- **Test:** `ProtocolTest.theLastReplyWaitsForASlowReaderBesideManyOtherStatements`

**How it showed.** A client whose reply was lost asked again after 25 s, and could not tell whether its write was made.

**Cause.** Beyond a hundred finished statements, each is kept for ten seconds. `LastReplies` kept only the reply that had not been asked for yet.

**Fix.** `RepeatedReplies` keeps a write's latest reply for fifteen minutes, with its count and the headers that change a session. Keeping the statements longer would keep their plans and stages too.

**Cost.** At most 1/128 of the heap. A failure is not kept, nor a reply with other rows than a count, nor one that was never made, so those still get the 404 with its advice.
