# The audit log

**The problem.** Nothing durable said who had signed in, been refused, granted a right or sent a statement. Meanwhile a stranger could write 14 MB of stack traces to a node's log in six seconds.

## Where it lives

| Option | Verdict |
|---|---|
| Records in the catalog | Not built. Every lookup would cost a commit, and the catalog is held in memory |
| A stored table, written in batches | Not built. It needs a majority and a commit every few seconds on each gateway, fills with small files, and cannot be written in an outage |
| Files on each gateway, gathered by the query | The first design. A lost disk takes its part of the log with it, and a gateway that is down leaves a gap |
| **Files that only grow, which the gateways copy from each other** | Built. Each file has one writer, so the longer copy is the better, and no agreement is needed |

A bound on size lets an attacker erase the past by flooding, and a bound on rate lets them hide in the flood. So each kind of event has its own files and rate, each sender
has a share, and what is over the rate is counted. Changes to users and grants are recorded by the code that commits them, so no way of spelling the statement avoids that.

Trino's event listeners would have been the public way to hear of statements. But as soon as there is one, Trino prints every finished query's plan as text and as JSON. We replace `QueryMonitor` instead.

A statement's text need not show what it does: `CALL system.run_command(substr(...))` computes a command, and could keep it in the middle that a long text loses. No rule about texts
ends that, so each command is now recorded by the code that runs it, unless it is the very text that the client sent.

## Secrets

The simple rule, to cut a text at the word `password`, would let `/* password */ DROP TABLE t` hide itself. So a statement that ran is cut only where its own parser finds a
password, and only one that did nothing is cut on suspicion. We assumed that Trino reports the inner text of `EXECUTE IMMEDIATE` as it does a prepared statement's. It does not, and
the test that sends a password in twelve careless ways found it in the log. Errors are recorded by code alone, since their messages quote rows.

## What it costs

We sent lookups one after another to a cluster of two nodes at b57673cf, and in turn to the same build with the recording of statements cut out, on eight quiet cores.

| 400 lookups, the last three of seven rounds | With the log | Without |
|---|---|---|
| Seconds | 6.70, 6.37, 6.02 | 6.97, 6.12, 5.77 |
| Processor seconds, both nodes | 12.5, 10.7, 10.2 | 13.5, 10.3, 9.7 |

So it costs at most about 5% of a lookup, which is within the noise. The threads that write and copy the log used 47 µs for each statement, and a line took 241 bytes. There was one gateway, so copying between gateways is not in these figures.

## Strangers and the node's log

Silencing each logger that a stranger can reach would mend only the samples. `LogThrottle` gives every logger a budget for warnings instead, and a smaller one for stack traces.
Six seconds of forged tokens, 1,072 requests each time, added 6.1 MB to the log before (834be45) and 0.3 MB after (28845bd9). Our first test of this sent malformed requests
that logged nothing at all, and so passed without the throttle.
