# One flipped bit on one gateway of three could stop the whole cluster at its next start

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B18, which holds now
- **Test:** `GatewayDiskTest.aGatewayWithAHoleInItsLogDoesNotLead`, `DamagedCatalogTest`

**How it showed.** The gateway could apply nothing, but could win an election, and then led for ever without becoming ready.

**Cause.** Ratis dropped a segment whose first entry was damaged, and kept the later ones, so that the log seemed current.

**Fix.** Segments beyond a gap are moved to `damaged-*` before Ratis starts, so the log ends where it can be applied. A damaged or missing image, which is the cousin, gives way to the one before it or to the log alone.

**Cost.** None.

**Second look.** By reading, falling back on the log alone could apply [stale entries beneath an image](stale-entries-were-kept-beneath-an-image.md). That was forced in a test, and is fixed.
