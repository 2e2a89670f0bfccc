# While most witnesses were absent, writes at a follower took minutes to fail, and some errors gave no reason

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (A304)
- **Reproduction:** A304
- **Test:** `LostWitnessesTest.aFollowerTimesAnOutageOfTheWitnessesAndNamesThem`

**How it showed.** Both of two witnesses died beside 30 writers. At the leader all had failed after 27 s. At a follower the last took 65 s in one run, and over 150 in another, where 40 are promised.

**Cause.** [The earlier fix](writes-queue-to-fail-without-the-jury.md) counted time without witnesses only on the leader. Beside it we found two errors without a reason. If witnesses hang, a follower's call ends just before the leader has given them up. And statements that fail at once in a long outage made no call at all.

**Fix.** A follower asks its leader twice a second what holds it up (`LeadersWord`). Every gateway counts the time since it last had a leader that nothing held up, and all three errors give that reason. We did not take the report's idea of counting from the last good read, since slow disks would then count as an outage.

**Cost.** Two small calls a second from each follower.

The test on real gateways was seen to fail without the fix.
