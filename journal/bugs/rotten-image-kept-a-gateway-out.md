# A flipped bit in the leader's image kept a replaced gateway out

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B13, which holds now
- **Test:** `GatewayDiskTest.aLeaderWhoseFilesHaveRottedStillFillsAnEmptyGateway`

**How it showed.** The leader sent the image five times a second, and the newcomer refused it each time.

**Cause.** A running gateway never read its files again.

**Fix.** `FolderScrubber` reads them every ten seconds, or less often if they are large, and saves a fresh image from memory if one is damaged. For the cousin, a rotten segment that a follower needs, the leader also reopens its replica, which then starts without that segment.

**Cost.** Each gateway reads up to 2 MB a second of its own files.

**Second look.** The scrubber was read, and nothing was found. Repeating its test on busy cores then found [a fault](slow-check-put-off-the-next.md).
