# Layout: a line of nodes against a line of matrices

## The problem

On our machines a byte sent and received costs 1,100 to 1,900 floating-point operations of the same core, and cannot be
hidden behind arithmetic. For 6 billion parameters at batch 8,192 on 400 nodes, an iteration moves 19 TB if every node
sums gradients, 668 GB on one flat grid, and 183 GB with a grid for each layer. The planner must find the last without
knowing what a layer is.

## How it works

1. **Tiling groups.** Matrices that meet element by element (a weight, its gradient, its moments, its next version) form
   a *tiling group*, and are tiled alike. Each product is charged to the one of its three matrices that stays put.
2. **Heavy groups**, those with a large part of the work, share out the nodes. Nodes stand in a line and matrices in another, both measured in work, so a node may
   serve the end of one matrix and the start of the next. A matrix is cut into strips, and each strip into tiles.
3. **Light groups** move in with whatever uses them: a bias with the end of its layer's chains, a thin last layer with the
   nodes that make its input, a thin first layer with the nodes that make its errors. On its own node, the first layer of
   the full model would send 800 MB of activations to each of eight others.
4. **Candidates are priced by their real schedules**, task by task, and then evened out by a few rounds of correcting
   each node's share by its cost. There is no second formula to drift from the executor.

## Sending less

| Step | Bytes an iteration, full model, 400 nodes |
|---|---|
| A grid for each layer, plain float32 (on paper) | 183 GB |
| Zeros left out of activations and errors; backward partial sums sent only where the ReLU was open; exponents packed; grids of 5 by 8, not square, since only the forward partial sums stay dense | 103 GB |

The second saving is the one that is not obvious. Backward partial sums are dense, but the finished sum is seen only
through `step(z)`, and every node of the chain already holds that layer's activation for its gradient. So the closed half
is never sent. The planner applies this to any value that is seen only through such a gate, and it is lossless.

Measured at the sockets, bytes were 0.3% below the prediction on `desk`, and 2 to 6% below it on 25 and 100 machines.

## Options

| Choice | Result |
|---|---|
| Whole grids with spare nodes | 25 nodes under ten layers use 20. Kept as a candidate; it wins from about 20 nodes a layer |
| Nodes that straddle two matrices | Uses all 25, and 24 after a loss. Chosen for `desk` and `rack` |
| One flat grid, and data-parallel replicas | Candidates of the same search. `core/planner/src/test/plans` shows where each is chosen, and [docs/benchmarks.md](../docs/benchmarks.md) where each wins |
| A source that sends to each of its readers | The ends of the chains would send eight times what others do |
| A relay tree, turned by one for each message | Every node sends about what it receives: the busiest moves 1.1 times the mean, and hears from 11 others |
| Keeping each weight packed twice, or packing it for each use | Keeping needs about five times the weights' memory, the other twice. The second is used only when the first does not fit, and `EXPLAIN` says so |

## Wrong guesses

- We first priced the bubble as "a round trip hides behind a third of the iteration". A trace from 25 machines showed
  that it hides only behind the gradients that the slowest node has put off, which is a third of its *arithmetic* and
  nothing of its traffic. The first formula chose micro-batches of 256 rows where 128 is better.
- Evening out to 1% on paper matters less than we thought, since real nodes differ by 30% from minute to minute.

## Memory

What the planner does when a layout does not fit is in [short-of-memory.md](short-of-memory.md).
