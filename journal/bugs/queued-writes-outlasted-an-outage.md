# Without a majority, writes that had queued took over a minute to fail

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** A3
- **Test:** `NoMajorityTest`, `AdmissionTest`

**How it showed.** Forty writers failed in waves, the last after 77 s, where 40 are promised. Forty listings all failed within 28 s on the same build, so their earlier delay did not show again.

**Cause.** A write waits for the catalog, or for machines to take its file, on one of the engine's few threads. The others queued for those, and then each waited in its turn. And [the end of waiting for a slot](queued-statements-outlasted-an-outage.md) applied only before a statement was parsed. We first took that for the whole cause, and A3 stayed broken.

**Fix.** Once a gateway has known no leader for 20 s, its writes wait no more, and the rule for slots holds in every lane. A worker's own waits are not cut short. One run with a worker kept the 40 s all the same.

**Cost.** A finished write now outlasts an outage of about 25 s, and no longer of 30.
