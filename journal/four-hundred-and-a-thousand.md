# The main job on 400 and on 1,000 nodes

## The questions

The [simulator](sums-in-any-order.md) says that `full` in 8 bits is 2.04 times as fast as 19a2af73 in mixed precision, and `thousand` 1.20 times as fast as `full`. It knows nothing of the judge, the probes of links, or commits at that size.

1. How fast is `full`, once with each build on the same machines, and how many bytes does it send? That takes 50 machines of eight cores, and one for the gateways.
2. Does `thousand`, with `full`'s definition and rows, reach the same fingerprint after a kill, and how fast is it? Do its shares settle, and is any healthy node blamed? That takes 125 and one.
