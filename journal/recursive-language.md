# The recursive language: from joins over blocks to whole matrices

## The problem

Users write joins and aggregations over tables of blocks. The planner wants to choose the blocks, and to choose again when a
node fails, and the weights must come out the same bit for bit. But SQL over blocks can say things whose value depends on the
blocks: `sum(norm(m))`, `WHERE r = 0`, or a join that forgets a column and so repeats each block once for each block of
another table. Such a program would run, and be silently wrong.

## Options

None of the rejected options was built, so there are no numbers for them beyond the one quoted.

1. **Run the queries as written, block by block.** The most general. The bits then depend on block shape, so the shape could
   never change, and mistakes like those above go unnoticed. Trino and Spark also did not plan two unrolled iterations in 45 s
   when we tried them before starting.
2. **Match a list of query shapes** (product, element-wise, bias, ...). Simple, but every combination needs its own pattern,
   and a query that matches none gets no useful error.
3. **Account for every block index.** Chosen. Join conditions put the `r` and `c` columns into classes. Each expression knows
   which classes number its rows and its columns. A class is accounted for if it positions the result's blocks, or if a
   product or reduction runs along it and the matching aggregate encloses that. *Every other class must have length 1.*

That last rule is all there is to broadcasting: a bias joined on `c` leaves its `r` unaccounted for, so it must have one row.
The same rule refuses the forgotten join, and names the column. A definition is bound once, to a term and a list of such
checks; an instance only fills in indices and compares lengths.

## Smaller decisions

- **Trino's parser reads the queries.** We blank out the brackets of `w[i-1][l]` in place, so positions in errors need no
  mapping, and we own no SQL grammar.
- **The first index is the iteration, and nothing else may depend on it but numbers.** The iterations then fall into a few
  *eras* in which the same definitions apply. Each era is unrolled and checked once, at `CREATE MODEL`, so a mistake in
  `rate[i:100001...]` is found then, not at three in the morning. The price: no union over all earlier iterations.
- **Transposes are put off.** A value carries a flag that products absorb, and element-wise work takes the orientation that
  keeps the batch on rows. No variant of the standard network computes a transpose.
- **Scoring must not mix rows.** A `PREDICT` that subtracts the batch's mean would give answers that depend on how Trino
  happens to page the input. It is refused.
- **The standard network reads its slopes from the activation** (`step(a)`, `1 - a * a`) where it can. The weight gradient
  needs `a` anyway, so `z` dies at once.

## How we know

- Three steps of each of 42 variants of the standard network match float64 to 1e-4 of each matrix's largest value. The
  reference has no backward pass: it takes central differences of the loss.
- `PlainQueries` prints the user's own text with the indices filled in. Trino runs it over real blocks, and it must match the
  executor.
- 100,000 damaged programs are each refused with one line, or run.

Binding the 12-layer network takes 61 ms warm and 640 ms in a cold JVM. A program of 104,008 operators takes 1.2 s within a
256 MB heap. (Single runs, on a 32-core machine with a load average near 30.)

Twelve rectified layers learn with plain SGD from He's initial scale, but wider ones want a smaller rate. On 16 Gaussian
clusters at batch 128, the loss of iterations 1 and 30 was as follows. Wider networks were not tried here.

| Width | Rate 0.03 | 0.003 | 0.0005 |
|--:|--:|--:|--:|
| 512 | 2.86, 1.29 | 2.86, 2.45 | 2.86, 2.77 |
| 2,048 | 3.47, 1.86 (4.82 at iteration 3) | 3.47, 1.39 | 3.47, 2.61 |

## Wrong guesses

We had given `MATRIX` no equality, since nobody compares blocks. The plain queries of the network with skip connections then
failed inside Trino's planner, which equates the columns of a `UNION ALL` below a join whatever their type.

The first bound on unrolling was two million tables, picked with time in mind. A one-line endless recursion holds every one
of them on its path, so the bound that matters is memory on a small gateway. It is now about 250,000, and long definitions
count for more.

## Is the interpreter itself right?

Every other test compares with the `Interpreter`, which shares its binder with the system. A first comparison with float64 left five of 951 random programs
unexplained. So at 50bb2ea6 we evaluated the text of 5,000 of `RandomProgram`'s programs, for eight iterations each, with a separate evaluator that we did not keep.

| Compared | Differences |
|---|---|
| In float32, borrowing only `tanh` and the random draws | None, in 1,057,642 matrices and every loss |
| In float64, one step at a time, to 1e-3 | 33 of 39,963 steps: 26 overflows, 4 cancellations, 3 flips of `step()` near zero |
| In float64, whole runs | 59: 24 overflows, 28 of rounding that grew, 7 flips |

The five were of these kinds. The comparison caught the four errors that we planted for it. It says nothing of what `RandomProgram` does not write, such as second indices, `PREDICT` and `gelu`.
