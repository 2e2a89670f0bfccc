# A backup left out sound versions whose lost encoding the target had

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of backups; no release had it
- **Reproduction:** none
- **Test:** `BadDayTest.lostFilesComeBackAndLaterWritesStay`

**How it showed.** A model's encoding was lost, but an earlier backup had it. The next backup left out the old versions that had been trained since. `WRITE OFF LOST FILES` deleted them too, and the file stayed on the list.

**Cause.** A version counted as lost whenever its encoding had no copy in the cluster.

**Fix.** An encoding or held-out rows that the target has do not count as lost. No version is given up for the model's present encoding, which is needed in any case.

**Cost.** None.
