# A single gateway did not start after a torn write, and accepting the damage often did not work

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B11, which holds now
- **Test:** `LoneGatewayTest`

**How it showed.** An ordinary loss of power needed an operator. With damage in any segment but the last, `weft.catalog.accept-damage` failed with "Found a gap between logs".

**Cause.** The gateway could not tell a torn entry from a rotten commit, and the flag only told Ratis to cut one file.

**Fix.** What is unreadable beyond [the mark](only-log-was-cut-silently.md) was never confirmed, and is cut. Under the flag, the damaged and later segments go to `damaged-*`, and a new lineage begins, so that no revision is used twice. A damaged image gives way to the one before it, if the log still reaches back to that. A log of which nothing is left is refused even under the flag.
The old test tore a confirmed entry; it remains as one of four cases.

**Cost.** None.

**Second look.** By reading, a damaged mark makes the gateway stricter and never laxer. The rewritten test is [stricter than the old one](../testing.md#changes-to-fault-tests).
