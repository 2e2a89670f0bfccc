# Whether a job diverged depended on where its commits fell

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case c of F12, which holds now
- **Test:** `models/own-programs.sql`

**How it showed.** A state that was infinite for one iteration failed the job with `commit_every = 1`, and passed with 4.

**Cause.** Only saved versions were looked at.

**Fix.** For a program of one's own, each node looks at its tiles of every iteration's state, and reports a loss of NaN if they are not finite. In the standard network, what is not finite stays so. Tables with a row for each key are still looked at only when they are saved.

**Cost.** One more read of the state in each iteration of a program of one's own. It was not measured. The error now names the very iteration, so a script that expected the next commit's, 12, expects 10.

**Second look.** Read. The changed script is stricter: 10,000 to the power of 10 is the first weight that a float cannot hold.
