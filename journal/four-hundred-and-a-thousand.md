# The main job on 400 and on 1,000 nodes

## The questions

The [simulator](sums-in-any-order.md) says that `full` in 8 bits is 2.04 times as fast as 19a2af73 in mixed precision, and `thousand` 1.20 times as fast as `full`. It knows nothing of the judge, the probes of links, or commits at that size.

1. How fast is `full`, once with each build on the same machines, and how many bytes does it send? That takes 50 machines of eight cores, and one for the gateways.
2. Does `thousand`, with `full`'s definition and rows, reach the same fingerprint after a kill, and how fast is it? Do its shares settle, and is any healthy node blamed? That takes 125 and one.

## `full`

Each build ran once, the new one first, with the seed 3921, on Zen 5 machines with eight nodes on each. Their 8-bit peaks were 3.8 to 6.3 trillion operations a second, so the fastest was 1.7 times the slowest.
The float32 peak in the records is that of an earlier machine, multiplied.

| | 19a2af73, mixed | int8 | Times | Target |
|---|--:|--:|--:|---|
| Samples a second, whole statement | 628 | 1,253 | 1.99 | 2: **missed**, by less than two runs differ |
| Steady | 701 | 1,527 | 2.18 | |
| GB an iteration | 45.5 | 29.8 | 0.66 | 0.6: **missed** |
| Seconds of arithmetic; links; the slowest node; the round trip | 5.46; 1.38; 3.74; 1.33 | 1.79; 0.81; 1.52; 1.28 | | |

- The simulator had 5.11 s an iteration, and the machines 5.37. It was right about all but the round trip, which it put at 0.57 s, and the links, at 1.15.
- The first iteration took 25 s, which is 8% of this run and nothing of a night.
- The slowest node is slow in its links, and the eight nodes of a machine are slow together. A node's time in its links was 0.8 s in the mean, and the worst one's 1.7 to 4.5 s. Another machine was the worst every few iterations.
- Shares shifted in place in eight of 36 iterations, five of them among the first nine. The job opened one further attempt, with a node fewer, after one machine had held up five iterations. We lost the log that gives its reason.
