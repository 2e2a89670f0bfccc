# A restart threw a job's sampling away, so under a rolling restart it never ended

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** a trial of 45dc9e81 as the operators of a large cluster would use it
- **Reproduction:** B201 and B202, which hold now
- **Test:** `KeptScansTest`, `KeptSamplesTest`, `TrainingSimulationTest.keepsThemWhenFaultsStrikeWhileSourcesAreSampled`

**How it showed.** A scan of 19 s began six times in 166 s, and the job never said that it was stalled. Each change of leader drew a finished spool again.

**Cause.** Drawn rows lay in one node's temporary files until the scan's end, where `weft away` did not see them. A spool then hung on a lease of the leader's process.

**Fix.** [Pieces, spools and held-out rows are recorded under the job](../kept-samples.md). `weft away` waits for rows that are not yet stored, and three tries that keep nothing count as a stall.

**Cost.** A commit for each piece and each spool, and the rows of a long scan are written twice.
