# A gateway that began empty and was half filled passed for a whole one, so confirmed changes were lost without a word

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aWholeCatalogIsPreferredToThePartThatAnEmptyGatewayWasSent`, `CatalogRecoveryTest.aGatewayThatBeganEmptyGivesAllThatItWasSentIfNoOtherHasACatalog`, `ReplicaTest.aGatewayThatBeganEmptyCountsAsHavingLostItsDiskUntilItIsAbreast`

**How it showed.** It was found by reading, and then forced. One gateway was being filled, a second was behind, and the third lost its disk. The three elected a leader by themselves, in the same lineage, though none had the last confirmed changes.
And where the half-filled gateway was the only survivor, `weft recover` kept only the first message that it had been sent.

**Cause.** A gateway counted as having lost its disk only until its first entry arrived. At the second message, [the catch-up](recovery-from-a-half-caught-up-gateway-lacks-files.md) took the first for a catalog to go back to.

**Fix.** A catch-up is now recorded from an empty folder too. Until it is whole, the gateway counts as one that has lost its disk, so the others wait for an operator if such gateways are a majority.
`weft recover` then prefers any whole catalog, whose files were kept, and moves the fragment to `cluster/abandoned-*`. If no other gateway has a catalog, it goes on from all of the fragment.
The first two tests were seen to fail without the fix.

**Cost.** An empty gateway makes a few more syncs while it is filled.

**Second look.** Three cousins still lost changes, and each was forced and mended: [an empty gateway that had only voted](empty-gateway-that-had-voted-passed-for-a-sound-one.md), [a half-filled old disk](gateways-went-on-without-commits-that-they-were-told-of.md), and [a log that damage had cut](recovery-went-back-to-what-damage-had-left.md). By reading, dropping a fragment survives a crash between its steps.
