# The provisional update

## The problem

On 400 nodes of four cores, the [simulator](pipeline-simulator.md) gives the mean node work for half of an iteration. It waits for the slowest node, and for the last
micro-batch to come back, because the next batch needs this one's gradient. Gradients that are simply one iteration late remove that need, but took 1.9 to over 3 times the steps in our trials.
