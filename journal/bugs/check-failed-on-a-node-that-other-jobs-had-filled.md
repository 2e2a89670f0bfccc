# A job failed if a check of its held-out rows was dealt to a node that other jobs had filled

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers' own notes (N72)
- **Reproduction:** none
- **Test:** `CheckDealerTest.aNodeThatOtherJobsHaveFilledIsPassedOver`

**How it showed.** By reading. It takes a `PREDICT` whose pass needs over 32 MB.

**Cause.** The node's refusal was a user's error, and so final.

**Fix.** `CheckDealer` gives such a file to another node, and passes the full one over for half an hour. If all are full, the job stalls and says why.

**Cost.** None. With `holdout_rows = 0` rows are scored where they are read, so that check can still fail there.
