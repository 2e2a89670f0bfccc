# Entries that a gateway had cut from its log could stay on its disk, and displace acknowledged ones

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `ReplicaTest.anImageIsRefusedIfTheEntriesThatItContradictsCannotBeCut`, `ReplicaTest.entriesThatWereCutDoNotComeBackInThePlaceOfTheirSuccessors`

**How it showed.** `FailedStepsTest`, which fails each of a replica's steps in turn, showed that Ratis ignores a failed deletion of a segment. Its source showed that it ignores a failed cut too, and never syncs one that succeeds. Both cases were then forced.

**Cause.** A gateway that [cut its log beneath an image](stale-entries-were-kept-beneath-an-image.md) believed Ratis's report of success. And a start read a segment beyond the end in its name, where a loss of power may have brought the old entries back.
Either way the stale segment could be the longer one, and was then preferred to the segment with the acknowledged entries. That gateway alone would have forgotten them, as on an old disk.

**Fix.** The gateway checks that the cut has reached the disk, and otherwise stops its replica and refuses the image. A segment is read only as far as its name says. A failed cut before ordinary entries needed nothing, since Ratis then refuses to write them, and the replica starts again.

**Cost.** None.

**Second look.** Each step of Ratis's cut was read against the fix, for a failure before an image and before ordinary entries. Nothing was found.
