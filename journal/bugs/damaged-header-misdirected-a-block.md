# A flipped bit in a message's header delivered a sound block to the wrong operation

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, by reading
- **Reproduction:** none
- **Test:** `DamagedMessagesTest.noFlippedBitGoesUnnoticed`

**How it showed.** By reading. The test flips each bit of a message in turn, and without the fix the first bit of its frame passes. No case of wrong weights was found: the operation that missed its block would stall the attempt, or the true block would come as a second one and fail it.

**Cause.** The checksum on the links between executors covered only the block.

**Fix.** It also covers the frame, the transfer, the row and the nodes that are yet to be reached. The attempt fails at once, as for a damaged block.

**Cost.** The block protocol is now version 4. One more checksum of some twenty bytes at each end of a message, which was not measured.

**Second look.** By reading, a damaged length or count of nodes shifts what the checksums cover, and so fails too. Nothing was found.
