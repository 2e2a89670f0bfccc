# Where the time goes

## The questions

Only the user's own cluster, 400 nodes of four cores with six billion parameters, can answer these. Its one earlier run [lost its records](the-users-night.md#the-run), and the tails grow with the nodes.

1. In each phase of a night, when have half of the nodes finished, when nine tenths, and when the last?
2. Until then, do they compute, send, wait for a disk, or wait for each other?
3. Are the last ones the same each time, and are they slower, given more, or only late to start?
