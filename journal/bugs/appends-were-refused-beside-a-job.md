# Small appends were refused beside a job

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the first run of [`estate`](../estate.md) on 100 machines
- **Reproduction:** `weft bench analysts --train --scale 0.02 --seconds 20 --rate 10 --width 512`, but [only where its nodes get into debt](../long-stalls.md#appends-beside-training). On a Xeon with spare cores neither build refused one
- **Test:** `AdmissionTest`, `TextLaneTest`

**How it showed.** While the source was scanned, 246 of about 520 appends of 200 rows failed with "Too many small joins and scorings are waiting". The others waited for up to 35 s, and then ran in 0.4 s.

**Cause.** A text with `UNNEST`, a generator or over 4,096 characters began in the light lane. Forty rows of `VALUES` are that long. While any node is in debt to its quota, a gateway starts that lane's statements up to 1.5 s apart, so one a second cannot fit.

**Fix.** An `INSERT` that reads no table, or an `EXECUTE`, begins among the lookups if it has at most 96 kB. It takes a lookup from its user's share for each 4 kB, so a user can have no more text parsed than before. Its plan can still send it to a costlier lane.

**Cost.** A writer can now start five small appends a second whatever they cost training, as one with short `VALUES` always could. Beyond 20 kB of text a second, appends wait as before.
