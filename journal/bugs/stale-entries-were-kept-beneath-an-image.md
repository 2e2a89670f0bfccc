# A follower kept entries that were never committed beneath an image that contradicted them

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `ReplicaTest.entriesThatAnImageContradictsAreNotKeptBeneathIt`, `ReplicaTest.entriesThatFollowAnImageAreKept`

**How it showed.** It was found by reading, and then forced on one replica. A deposed leader's uncommitted entries reached beyond the image that it was sent. Afterwards its log held them up to the image, and committed ones after it, and passed for sound.
It would have applied them at a start that found the image damaged, or sent them to a follower when it led. It has never been seen in a cluster.

**Cause.** Ratis drops a log that ends before an image, but does not compare a longer one with it. Our own check covered only a history that a recovery had given up.

**Fix.** Before an image is taken, a log that has another term at the image's index is cut there, so that Ratis drops the rest. A log that agrees is kept. A folder that an older release has left in this state is not mended; its stale entries go when their segment is purged.

**Cost.** None.

**Second look.** By reading, beside Ratis's own code: the cut happens only in the sender's term and above the commit index, and takes only entries that can never be committed, so an image that then fails to arrive loses nothing. The made-up heartbeat cannot raise the commit index.
