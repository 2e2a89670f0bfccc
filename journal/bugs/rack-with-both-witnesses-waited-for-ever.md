# `weft away --rack` waited for ever for a rack with witnesses that nobody could replace

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** [a reading](../losses-without-a-fix.md#the-seventh-reading) of the tests that a pair of witnesses outdates
- **Reproduction:** none
- **Test:** `RackRestartTest`

**How it showed.** A rack with both of a cluster's two workers was announced away, took no work, and waited for "another witness to be back", though none was missing.

**Cause.** The catalog now needs one of two workers. Only a rack with most gateways or all files was refused as one that can never be stopped.

**Fix.** So is a rack outside which too few workers are left to witness. The test had demanded service without both workers. It now demands the refusal, and lets the rack leave once there are three workers elsewhere.

**Cost.** Such a rack is restarted one node at a time. Where the workers outside would just suffice but do not all sit, as two of four may not, the rack still waits.
