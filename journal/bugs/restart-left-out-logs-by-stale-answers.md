# A gateway that had waited long could rejoin by logs from before the others' promise

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Reproduction:** none. It was found by reading, and shown with a real replica among written answers
- **Test:** `RejoinerTest.logsAreLeftOutOnlyByAnswersFromAfterThePromise`

**How it showed.** One of five gateways has waited for eight seconds after a restart, and then hears three others and the only witness. Its absent leader still counts an acknowledgement that it has forgotten. Between one gateway's answer and its promise, the leader confirms that entry with it.
The restarted gateway then took a bound without the entry, and would vote or vouch for a log that lacks it. A loss takes a second old disk after that.

**Cause.** One step of `Rejoiner` asked for the promises, and then tried [to leave out the longest logs](../serving-with-the-nodes-that-are-up.md#a-log-that-cannot-win) by the answers with which it had begun. The model does those in separate rounds, so no schedule could show it.

**Fix.** A step that has got the promises leaves out nothing. The next one asks afresh.

**Cost.** One more step, which takes 50 ms, or two seconds beside a silent gateway.

The test was seen to fail without the fix.
