# A whole catalog on one gateway made another go back to its damaged log, and the recovery went on from that stump

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aGatewayWhoseLogWasCutGivesAllThatItWasSentIfTheWholeCatalogIsOlderThanItsStump`, `RejoinRuleTest.aCutLogThatIsCatchingUpGivesWayOnlyToAWholeCatalogThatIsNoOlderThanItsStump`

**How it showed.** It was found by reading [the fix for such stumps](recovery-went-back-to-what-damage-had-left.md), and then forced in the first test, which fails without the fix. One gateway had long been away, and damage had cut another's log.
Both were catching up when the third lost its disk. `weft recover` gave up confirmed changes that the second had been sent again, and did not use the whole catalog either.

**Cause.** The gateway went back because some whole catalog was left. But a recovery chooses the newest log, and that was still the stump.

**Fix.** It goes back only for a whole catalog that is no older than the stump. Otherwise all that it has is used, which like the stump [may name deleted files](recovery-from-an-old-disk-names-deleted-files.md).

**Cost.** A gateway's status gains a field.

**Second look.** The rule looked only at a gateway's own stump. [Another's stump did the same harm](gateway-went-back-for-the-stump-of-another.md), which was forced and mended.
