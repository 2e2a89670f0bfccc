# A job published a version that nobody could read

- **Area:** models
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C14, which holds now
- **Test:** `JobFinisherTest`, `LostDisksTest.aLostBestVersionIsNamedAndNothingIsPublishedInItsPlace`

**How it showed.** Both holders of a checkpoint went down, the job's interval ended, and scoring with `published` failed from then on.

**Cause.** Only a model with a holdout had its result probed.

**Fix.** Every job's result is probed. A lost one is computed again or withheld. One that is out of reach is waited for, as long as a holdout's verdict would be, and then withheld. `ALTER MODEL PUBLISH` probes too.

**Cost.** One round of questions to the holders at the end of each job. A timed job whose result is out of reach ends up to ten minutes late.

**Second look.** Read, and the simulation's referee now excuses such a job only if it had to end and its result was probed in vain. It lets a job without a holdout publish only if its gateway's last probe of the result succeeded, and caught a finisher that was made to ignore a failed one.
