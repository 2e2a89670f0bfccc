# A recovery took a gateway back to the stump that damage had left of its log

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aGatewayWhoseLogWasCutGivesAllThatItWasSentIfNoOtherHasACatalog`

**How it showed.** It was found by reading, and then forced in the test, which fails without the fix. Damage cut a gateway's log near its start. It had been sent most of the rest again when the others lost their disks.
`weft recover` gave all of that up, against [P96](../promises.md). By reading, such a stump on one gateway also made another drop the larger part that it had been sent on an empty disk.

**Cause.** Any log that was not empty passed for a catalog [to go back to](recovery-from-a-half-caught-up-gateway-lacks-files.md). But no files are kept for a stump, and going back to it gives up changes that the gateway had itself confirmed.

**Fix.** A log that ends before its gateway's last confirmed change is no whole catalog, and a catch-up keeps that mark with the folder. Such a gateway goes back only if another has a whole catalog, and makes no other go back.
A gateway that does go back takes up its old mark again, so that it does not look cut.

**Cost.** A catch-up makes one more small synced write at its start, and a gateway's status gains a field.

**Second look.** By reading, the lowered mark is covered by the goal that is kept. But [an older whole catalog still sent the gateway back to its stump](older-catalog-sent-a-gateway-back-to-its-stump.md), which was forced and mended.
