# Telling a slow gateway from one that is gone

## The problem

The fault check cut a gateway's power during an export. A machine without power closes no connection, and a client that is only
reading sends nothing that could be refused, so it waits even after the machine is back. `weft export` had no time limit, and
`weft backup` one of 30 minutes for each request. Both were still waiting when the checker gave up, after 180 s.

A shorter limit would be wrong too. A restore sends each file in one request, and an export stands still while the holders of a block are
being tried.

## The options

Only the last was built; the others fell on paper.

| Option | Against it |
|---|---|
| TCP keepalive | The kernel of a paused process goes on answering. The JDK's HTTP client has no way to set the intervals |
| A limit on each read, and filler bytes from the gateway | An export is the file's own bytes, so it would need framing, and `curl` could no longer fetch one. It does nothing for uploads or JDBC |
| Ask `/health` on a new connection each time | A machine that is back within the limit answers, while the old connection stays dead |
| The same, with an id of the process in the answer | Behind a load balancer the id changes when nothing is wrong |
| **Ask `/health` every second, on one connection** | One more connection for each command |

That connection shares the fate of the others: it is silent when they are, and a machine that has started again resets it. So `GatewayWatchdog`
needs nothing new of the gateway, and serves JDBC as well. The work runs on a virtual thread, because an interrupt frees that even from a socket's read.

## What was seen

With one of four local nodes stopped by `SIGSTOP`, and the default patience of 30 s: an export and a backup that had been given a second
gateway finished through it 33 and 35 s after they began. A load, a query and a `TRAIN`, begun 5 s earlier, failed with one line after 38 s.

The other way round, an export, a backup and a load were stopped midway, and the model and table dropped. The store held 871 MB; 743 MB after
152 s; and 1 MB after 203 s, when the export's thread had ended too.

## An export that looked whole

The first fault run after this change (seed 910001, with failing disks and power losses) kept `RECOVERS` but broke `SAME_BITS`: an export
answered 200, ended normally, and held 1,536 of its 327,196 bytes of weights. Both holders of a block had gone midway. We had relied on
`Content-Length` to show that, but for a client that accepts gzip the HTTP server compresses, drops the length, and ends the stream in good
order when the writer fails. `weft export` accepts no compression, and so never saw it; `curl --compressed` exited with 0 on 86,700 bytes
of 110 MB. These answers are now never compressed, and the same `curl` fails.

## What is left

A gateway whose HTTP threads are all taken for 30 s is given up on, and `--patience` is the remedy. If something between the two drops only
the working connection, without a reset, the command still waits.
