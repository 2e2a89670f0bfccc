# A gateway gave up what it had been sent, and the recovery then went on from another's damaged log

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aGatewayGivesAllThatItWasSentIfItsOwnCatalogIsOlderThanTheStumpOfAnother`

**How it showed.** It was found by reading [the fix for a gateway's own stump](older-catalog-sent-a-gateway-back-to-its-stump.md), and then forced in the test, which fails without the fix. One gateway was catching up after a long absence, when the second lost its disk and damage cut the log of the third.
`weft recover` took the first back to its old catalog, and then chose the stump. So it gave up confirmed changes that a running gateway had, and did not use the whole catalog either.

**Cause.** Only a gateway whose own log was cut asked whether the whole catalog would then be the newest.

**Fix.** Every gateway that is catching up asks that, and of every stump. The same rule holds for one that began empty, whose case with another's stump was not run. As before, what is used instead [may name deleted files](recovery-from-an-old-disk-names-deleted-files.md).
A gateway still goes back if the damaged one does not answer at that moment. What it had been sent is then in `cluster/abandoned-*`.

**Cost.** Before it goes back, a gateway waits up to two seconds for the others' answers.

**Second look.** By reading, the rule holds for two stumps, for an empty one and for a fragment, and a gateway is waited for under the same rule by which it goes back. But a stump that has also lost its mark [still passes for whole](stump-without-its-mark-passes-for-whole.md), which a test now shows.
