# Several gateways hold no leader while most of them take over 1.5 s for a sync

- **Area:** catalog
- **Class:** HANG
- **State:** open
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `GatewayDiskTest.gatewaysWhoseSyncsTakeTwoSecondsElectALeader`
- **Known issue:** While most of three or five gateways take over 1.5 s for each sync, statements that need the catalog may fail. Nothing is lost, and they go on by themselves once the disks are faster.

**How it showed.** It is the cousin of [slow syncs on a single gateway](slow-syncs-confirmed-nothing.md), and a disk counts as working for 30 s. The test delays each vote by two seconds, as such a sync does, and no gateway was elected.

**Cause.** A vote is synced before it is sent, and counts only within 1.5 s. A leader also steps down if no majority has answered for that long.

**Fix.** None was attempted. A longer limit would slow every failover, and the rule for restarted gateways waits out the same limit, so it cannot simply grow with the disks' delay. [The cure for slow witnesses](slow-witnesses-stop-the-catalog.md) does not carry over, since Ratis itself syncs every vote.

**Cost.** None.

**Second look.** By reading, the limit is also what keeps a vote from before a restart from being counted, so it was left as it is.

**Third look.** Not attempted either. By reading, Ratis fixes its timeouts when a replica opens, and a candidate takes a new term for each try, so a vote that says "still syncing" would never be used. It needs votes that are gathered before Ratis stands, or a replica that is reopened with longer timeouts, and a new argument for restarts.
