# A transaction that read by time while the leader was slow saw rows from after its snapshot

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of the promises
- **Reproduction:** none
- **Test:** `SlowLeaderTimeTravelTest.aReadOfALaterMomentSeesNothingThatWasWrittenAfterItsSnapshot`

**How it showed.** A read-only transaction saw one row, and others added eight. While the leader paused, it read a moment after those, and got two, three or five. The next read got one again.

**Cause.** A read by time includes the commits that were under way when its snapshot was taken. It reckoned that time from the snapshot's age before it asked the leader, and the leader's time afterwards, so it was late by the whole wait.

**Fix.** The time is measured by a call of its own, which is repeated if it was slow, and a transaction keeps the first result. That can still be late by one quick call, so a read by time may include a commit of those milliseconds. Only a date that comes with each snapshot would end that.

**Cost.** One more call to the leader in a transaction that reads a moment as late as its snapshot.
