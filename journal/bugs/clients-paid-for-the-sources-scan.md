# Clients were charged for the scan of a job's source, and then refused

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the first run of [`estate`](../estate.md) on 100 machines
- **Reproduction:** none
- **Test:** `TokenBucketQuotaTest`, `PlanningThreadsTest`

**How it showed.** While a source was scanned, gateways started light statements 1.5 s apart for minutes, and refused some. A small join took 6 to 29 s in the median, and 1.3 s under the same load once the job iterated.

**Cause.** We found three by reading, and do not know how much each did. Making and watching the system's own tasks was charged as clients' brief work. All the process's unexplained time was blamed on clients, up to three times their own, though most came from the scan's reads, calls and compiling.
And a long query's part of it slowed the starts of all other statements, though the node holds that query back by itself.

**Fix.** The system's tasks are exempt. The unexplained time is divided among the system, long work and brief work by their own threads' recent time, and only the last part sets the pace.

**Cost.** A client's query that causes much collecting beside a busy scan pays for only a part of it. A long query keeps 5% of the cores and its indirect cost beside 15% of brief work, so the total passes a quarter if that cost is more than its own time.
