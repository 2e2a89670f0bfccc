# A model that was restored on one machine could not be cloned once there were two

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of the gate for versions
- **Reproduction:** none
- **Test:** `LostVersionsTest.aVersionThatHasItsSecondCopyBackIsCloned`

**How it showed.** `CLONE` failed with "a file of the version has only one copy", although every file had two. No release had this bug.

**Cause.** A clone took over the number of copies that the restore had recorded, which repair never raises. `VersionGate` refused that number before it counted.

**Fix.** A clone records at least two copies, and the gate counts that they are there.

**Cost.** None.

An independent test of the operator's tools had found that 377fade0 could not refit, widen or promote such a model. Its reproduction now holds.
