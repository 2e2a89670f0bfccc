# Calls between nodes, and knowing who is up

## One call at a time on each connection

**The problem.** Files of megabytes and heartbeats share a port, and the second must not wait for the first. The usual answer is to
multiplex one connection on an event loop, with priorities and flow control of our own. With virtual threads there is a
smaller one: blocking sockets, one call on each at a time, and a pool. A slow call then holds up nobody, TCP does the
flow control, and a deadline is the closing of a socket. We built only this, so there are no figures for the other.

It costs a connection for each concurrent call, and a handshake of two round trips for each new one. Over loopback, with
both ends on one core, the median of 200 large and 10,000 empty calls after warming up:

| | Empty call | 4 MB |
|---|---|---|
| In the clear | 0.03 ms | 3.0 ms |
| Encrypted | 0.03 ms | 4.0 ms |

So encryption costs about a quarter of a second of processor time per gigabyte, both ends together. That was AES-256-GCM
under keys made from the secret and the handshake's two challenges; [TLS has since replaced it](tls-links.md). Without encryption, peers are authenticated when a link opens,
but someone on the path can read and alter it.

## Virtual threads are not preempted

On a one-core node they share one carrier, and any long computation on it stops them all. So heartbeats are sent, and the
gateways talk to each other, on platform threads. Heartbeats are *received* on virtual threads, since there may be a
thousand senders; the failure detector's clock runs on one too, and no tick counts for more than 0.5 s. A gateway that
stalls or is paused thus stops its own clock, rather than condemn everybody.

A killed process closes its connections. The gateway then tries to connect, and a refusal is proof enough. Measured from
the signal until another worker knew: 0.25 to 0.26 s for kill -9, and 4.3 to 4.6 s for a pause, three times each.

## A thousand nodes

Workers follow the member list through the replies to their heartbeats. A reply has the entries written since the
worker's revision, the deletions that the gateway recalls, and a count of all; a count that does not match reveals another
deletion, and the worker fetches the list again. At first no deletion was listed, since we thought them rare; see
[simulation.md](simulation.md).

We ran 1,000 real members in one process against one gateway on one core, on a machine that was otherwise overloaded.
Started all at once they joined in 8.1 s, and in 3.8 s once a joiner read only its own two records rather than the list.
Many (177 and 453 in the two runs) were marked down between joining and their first heartbeat, so a newcomer now
gets 10 s more (we have not repeated this run since). In the last 10 s of each
run none was, and the gateway used a tenth of its core. A probe of a majority took 36 to 68 ms, and 260 to 270 ms the first time.
