# 8-bit precision: which products, and where values are rounded

## The problem

A core multiplies 8-bit integers three to four times as fast as float32, and integer sums are exact, so equal bits survive. But the planner does not know
what a layer is. Rules over a step's operators must find the products that bear rounding, in any program, and must depend on nothing but the definition.

## Where the rounding lives

| Option | Verdict |
|---|---|
| An operator that rounds | The first plan. Every rewrite, the placement and the recomputation would need a case for it, and it would be a second pass over memory |
| Only the products round, as they pack | Nothing would travel as integers |
| **The last function of an element-wise formula** | Built. A strip holds two whole segments, so it is rounded in the first-level cache, and the planner sees only an alignment |
| Functions in the program's text | `ALTER MODEL` would have to rewrite a user's program, and scoring, which adds in order, would need a text of its own |

So the option makes the rounding, and a printed program ends with a comment that is written from the very step that runs. Editing the comment changes nothing.

## What is left alone

These follow from arithmetic. We did not train with the other choice.

- **The output's error.** With 200 classes it is about -1 at the label and 0.005 elsewhere. A step of 1/32 leaves only the label, so nothing would push the other classes down.
- **The features, going forward.** The roundings of hidden units are independent, and average out over the width. That of a feature reaches every unit alike, and one wild column would flatten 255 others.
- **Sparse features,** whose products already cost little, and **products without a batch,** as in an optimizer or a solver.

One rule covers the first two: a value that comes from the batch with no product in between keeps its digits.

**A positive activation rounds to at least 1.** With a step of about 0.03 deviations, rounding to the nearest would close 1.3% of the open gates in each layer.
The backward pass would lose those, or have to keep the sum before `relu` as well.

**Slopes and streams keep bfloat16.** Near 1, a `tanh` has steps of 1/32, so `1 - a * a` would be zero above 0.984. The products therefore get a rounded copy.
With `relu` nothing else reads the value, and there is no copy.

## Scoring

A version's tiles may end inside a segment. A tile therefore scores every segment that begins in it, and reads the rest of its last one from its neighbours.
Scoring adds its segments in order, since it has no round trip to hide, and so does without the grid's error.
