# One slow sync of the catalog's image made all gateways throw their catalogs away

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B23, which holds now
- **Test:** `GatewayDiskTest.anImageThatHangsOnEveryGatewayCostsOnlyTime`

**How it showed.** All gateways write their image at the same change. When that took 45 s, each moved its log to `damaged-*`, and the cluster never came back.

**Cause.** A replica that applied nothing for eight seconds counted as stuck. Its successor was opened after ten more, whether the old one had closed or not, and took the lock that it still held for damage.

**Fix.** A write that is under way, of the image, the mark or the log, counts as progress. No replica is opened until the old one has closed and the thread that writes its log has ended. [No failure to open counts as damage](failed-start-discarded-the-catalog.md).

**Cost.** A gateway whose disk never answers never reopens its replica. Nothing is applied while an image is written, as before.

**Second look.** By reading, no path opens a second replica while the first can still write.
