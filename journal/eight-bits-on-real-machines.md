# 8-bit training on real machines

## The questions

One machine cannot answer these, since a byte between its processes costs a fortieth of one between these machines.

1. How much faster than 19a2af73 in mixed precision are `quarter` and 25 nodes of four cores, and which loss is then the largest? The simulator says twice.
2. On `quarter`, do the bits outlive a kill, and does the job get past a sick node within 30 s?

The smallest cluster that answers them is 13 machines of eight cores for the workers, and one for three dedicated gateways.
