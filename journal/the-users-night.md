# The user's own night

## The questions

`target` is the cluster that Weft is designed for: 400 nodes of four cores and 16 GB, and six billion parameters. No smaller cluster can answer these, since the round trip, the slowest node and the judging all grow with the nodes and the width.

1. How many rows does a night learn from, with a holdout and otherwise the defaults? Muon, the average and bins have never run above a width of 4,096.
2. What do 300 analysts wait meanwhile, with an append each second, a node that pauses and one that is killed? We aim to keep 80% of the speed, with a p99 of lookups under 100 ms.
3. Does SGD reach 4,500 samples a second? The simulator says 4,300.

`testing/bench/users-night.sh` runs and saves all of it, and was rehearsed on three local nodes.
