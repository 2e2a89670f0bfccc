# A drained gateway that woke up could lead, and then nothing trained

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B14, which holds now
- **Test:** `CatalogRecoveryTest.aDrainedGatewayThatLeadsHandsTheLeadOver`

**How it showed.** `TRAIN` stalled and `weft status` failed for as long as it led.

**Cause.** It keeps its vote until it is replaced, but gets no heartbeats, and the members do not know it as a leader.

**Fix.** It does none of a leader's work, and hands the lead to a member. It may still stand, since its log may be the only one that can win.

**Cost.** None.

**Second look.** The handover was read, and nothing was found.
