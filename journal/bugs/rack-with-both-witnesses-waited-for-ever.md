# `weft away --rack` waited for ever for a rack with witnesses that nobody could replace

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** [a reading](../losses-without-a-fix.md#the-seventh-reading) of the tests that a pair of witnesses outdates
- **Reproduction:** none
- **Test:** `RackRestartTest`, `SeatsTest`

**How it showed.** A rack with both of a cluster's two workers was announced away, took no work, and waited for "another witness to be back", though none was missing.

**Cause.** The catalog now needs one of two workers. Only a rack with most gateways or all files was refused as one that can never be stopped.

**Fix.** So is a rack outside which too few workers are left to witness. The test had demanded service without both workers. It now demands the refusal, and lets the rack leave once there are three workers elsewhere.

**Cost.** Such a rack is restarted one node at a time.

**Second look.** The first fix counted workers, and so restated the rule. A rack still waited if it had two of three seats among four workers, or two of five gateways and the only worker. The seats are now chosen as the keeper would choose them, and `LeaveRule` judges those.
The rewritten test had stopped cancelling for more than one node, and reading a table that was written beside both workers. It does both again. Its wait for another holder of the files has one worker in the rack, since two would wait for a witness first.
