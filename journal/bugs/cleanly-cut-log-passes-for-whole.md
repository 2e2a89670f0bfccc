# The only gateway silently forgot changes if its log lost whole entries at its end and its mark was lost too

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `LoneGatewayTest.aLogThatIsCutBetweenTwoEntriesAndHasLostItsMarkStopsIt`

**How it showed.** The test took the last entry from the log and deleted `cluster/raft/confirmed`. The gateway started.

**Cause.** [A log without its mark](stump-without-its-mark-passes-for-whole.md) was accepted if it looked whole, since the first release wrote no mark.

**Fix.** The only gateway keeps the mark twice, so the loss of one still stops nothing. Without both, it refuses a log whose entries show that 377fade0 or a later release wrote them. The folder's format could not tell that, since it rises before the catalog is opened.
One gateway of several needs no fix: a log that is cut beyond its mark is an old disk, which a minority may have.

**Cost.** A third sync for each commit of the only gateway. Commits that come together share it.
