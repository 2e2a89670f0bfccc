# A gateway could acknowledge a change and also elect a candidate that lacked it

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a review of Ratis's later fixes, where it is RATIS-2644
- **Reproduction:** none
- **Test:** `VoteRaceTest`

**How it showed.** Among three gateways, a follower's threads were held between taking an entry and writing it. The third gateway stood, and got that follower's vote. The old leader then confirmed the change, and the new one wrote over it. A read showed the old value.

**Cause.** Ratis writes entries after it has let go of the lock under which it votes, and does not look at the term again. Only a binding panel stood in the way, so clusters with fewer than three workers were exposed.

**Fix.** Votes, handovers and the heartbeats of a later leader wait until the entries are on the disk, as other entries already did. The term is also read again before an acknowledgement.

**What was not enough.** Ratis's own fix only reads the term again, without the lock. By reading, that leaves two gaps. A vote judges the log first and raises the term afterwards, and a whole write fits in between. And the late entries may replace one that the new leader's heartbeat has just called committed.

**Cost.** A vote may wait for one sync.
