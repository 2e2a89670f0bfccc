# A gateway that was announced away stayed `/ready` for a moment while it refused statements

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the first rehearsal of [`estate`](../estate.md)
- **Reproduction:** none
- **Test:** `SickAndAbsentNodesTest`, which fails without the fix

**How it showed.** An append failed in an announced restart of its gateway, though its client asked `/ready` every 50 ms. By hand, `/ready` answered 200 for 0.25 s after three announcements of four.

**Cause.** The gateway refuses once its catalog has the announcement. `/ready` waited for the judge's verdict, which comes with a heartbeat.

**Fix.** A gateway's `/ready` also looks in its catalog. It then failed at once after four announcements of four.

**That was half of it.** A second reader accepted the fix by reading, and then wrote the test, which failed. The page's answer is remembered for 250 ms, so a client that asks often still got 200 for that long. An absence is now looked up for each request.

**Cost.** None. A statement that is sent between two probes is still refused, so a load balancer should also try another gateway on HTTP 503.
