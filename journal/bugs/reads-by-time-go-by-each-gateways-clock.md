# A wrong clock or a pause made reads by time give the wrong version

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q3, L4, L2)
- **Reproduction:** Q3, L4, L2, which hold now
- **Test:** `WrongClockTest.itsChangesAndJobsAreDatedByTheOthers`, `GatewayClocksTest`, `DatedChangesTest`, `TimeTravelTest`

**How it showed.** A moment before a `DELETE` through a slow gateway showed the table after it. One write through a fast gateway hid all later ones for an hour. A paused gateway gave one past moment two answers.

**Cause.** The statement's gateway dated a version before it sent the commit, and never earlier than the version before.

**Fix.** The leader [dates a change when it logs it](../catalog-time.md), by the median of the gateways' clocks. A read by time waits for the commits that are dated by then. A date from the future passes to no later version, and a moment that it leaves in doubt is refused.

**Cost.** A read by time takes one or two more calls to the leader. The leader searches each transaction's text for the date's stand-in, and gateways read each other's clocks once a second.
