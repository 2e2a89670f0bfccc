# One flipped bit in a copy of a node's identity passed for a newer format, and stopped the node

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `IdentityTest.anyBitOfTheFormatMayFlipInEitherCopy`

**How it showed.** By reading, and then in the test, which fails without the fix. The node waited for an operator although its other copy was sound.

**Cause.** The checksum does not cover the number of the format, and two of that digit's bits raise it.

**Fix.** A copy that differs in one bit from a sound one of this release counts as damaged, and is written again. That is also right after a newer release that was cut off between the two copies, since a release marks both before it writes anything else.
Any other copy with a higher number still stops the node.

**Cost.** None.

**Second look.** By reading, a copy is passed over only beside a sound one of this release, so one is always left. A newer release's folder would be opened only if one of its copies flipped to this very format just before a downgrade.
