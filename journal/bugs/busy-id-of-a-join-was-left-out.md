# Most rows of an id that a join multiplies were left out

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F302)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.anIdThatAJoinMultipliesIsFedWhole`, `StagedSourcesTest.aBusyIdThatHasLostItsLabelsIsCounted`

**How it showed.** In `customers JOIN orders` one customer had 7% of the rows. A pass fed a sixth of them, and a night on which they had lost their labels was published.

**Cause.** Shared ids were looked for only in the table that is drawn from. All rows of an id fall into one segment, which feeds its quota.

**Fix.** [Every stage and every scan counts its keys](../busy-ids.md), and a job that finds a busy id takes the exact order. Both tests fail on bcc05fe3, where at their small size the job fails, and the script that showed the silent loss now holds.

**Cost.** See [busy ids](../busy-ids.md#what-it-costs).
