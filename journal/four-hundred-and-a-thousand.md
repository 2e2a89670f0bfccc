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

## `thousand`

It had 1,000 workers, so that its table has exactly `full`'s rows. **Its machines were Zen 4,** whose 8-bit peak was 3.3 trillion, or 0.65 of those of `full`. We could not choose them.

| | `full` | `thousand` | Times | Target |
|---|--:|--:|--:|---|
| Samples a second, whole statement | 1,253 | 1,774 | 1.42 | 1.5: **missed**, on slower processors |
| Steady | 1,527 | 2,144 | 1.40 | |
| GB an iteration | 29.8 | 48.6 | | |
| Seconds of arithmetic; links; the slowest node; the round trip | 1.79; 0.81; 1.52; 1.28 | 1.24; 0.56; 1.06; 0.96 | | |

With `full`'s speed of arithmetic, an iteration would have been half a second shorter, and the ratio about 1.6. That is a calculation. The simulator's 1.2 was too gloomy, since it put the round trip at 1.57 s.

- **The bits are equal.** A second run lost a worker by a kill, resumed from version 9, and had `full`'s fingerprint at version 28: 08f98676d12b36d6. The next attempt opened 2 s after the kill, on 999 nodes.
- The quiet run needed one attempt. It shifted its shares in place twelve times in 53 iterations, so they settle only slowly.
- A grouping of 12 million rows took 2.5 s and then three times 1.2 s, beside training, for one client. On 19a2af73, four clients had waited 8.5 s each, with two nodes to a core.
- While all nodes started at once, the gateways took some for down for a moment, 80 times in all.

**Four healthy links were blamed** in ten minutes, at 6.4 to 9.9 times their peers' time. Each was well within 6 s of the verdict. Two fell in the second run, and each cost it an attempt and its unsaved iterations,
so that it took 196 s where about 140 were due. Two things changed, and neither has run at this size:

- A link's proof takes 1.25 s longer for each doubling of the nodes beyond 16. That would have outlasted all four spells. A higher ratio would have missed a link that is a tenth as fast.
- The wait for the commit at which a sick node is left now includes the time that it would take on healthy nodes.
