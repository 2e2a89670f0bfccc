# A job whose encoding or source was lost never ended, and its reason was overwritten

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H11, which holds now
- **Test:** `StuckWorkTest.aLostEncodingFailsAJob`, `TrainingSimulationTest`

**How it showed.** The job tried again each second. After 20 s its reason became "No progress in sampling the source", and the log said nothing.

**Cause.** The driver took a lost file for a passing setback, and `JobStatus` replaced a known reason with the standstill.

**Fix.** A `LostFileException` under a request for a spool fails the job, and names the file. Elsewhere it fails the job the fifth time, since a new attempt makes drafts and held-out rows again. A standstill is now added to the known reason, and each new reason is logged.
The simulation no longer stops a job whose source is lost: the job must end by itself. Its referee now accepts a failure that names a destroyed file of the source or the encoding. It also checks that a job which stands still says why (`StallWatch`). On ad0d0f4c the reproduction fails, and so does `StuckWorkTest`: the job never ends. With a lost file taken for a passing setback, two of the simulation's 80 schedules failed, since a job did not end. When no job gave a reason, `StallWatch` failed six of 40.

**Cost.** None.

**Second look.** By reading, only a file that the leader confirms as needed can fail a job.
