# The default recipe

## The problem

Every network got Adam at 0.001, and its last weights were published. On `desk` that learned nothing in 80 steps of the task below: its loss stayed at ln 16.
The default is now [Muon on tiles](muon-on-tiles.md) or Adam at 0.003, with a rate that follows the width, a warm-up of 10 iterations, a root decay and an average.

## What it gains in Weft

This is `weft bench learning --nodes 8 --memory 12G --width W --iterations 80 --with "precision='int8'"`, on one AMD EPYC of 32 cores, with fresh seeds.
*Helped Adam* is `learning_rate = 0.003, base_width = 128, warmup_iterations = 10, average_iterations = 1000`, and the goal is its loss after 80 steps. Times are steps times the median iteration.

| Width | Seed | Goal | Helped Adam | The defaults | Their share of its time | Adam at 0.001 |
|--:|--:|--:|--:|--:|--:|---|
| 2,048 | 19372 | 1.367 | 62.0 s | 34 steps, 28.3 s | 0.46, on a busy host | Not run |
| 2,048 | 25326 | 1.310 | 43.6 s | 36 steps, 18.5 s | 0.42 | 2.773 after 80 steps |
| 2,048 | 13524 | 1.370 | 41.6 s | 33 steps, 17.0 s | 0.41 | 2.772 |
| 4,096 | 20692 | 1.220 | 132.5 s | Not finished | | Not run |
| 4,096 | 32151 | 1.228 | 132.4 s | Not finished | | Not run |

These figures predate [the lower rate of Muon in deep networks](muon-on-tiles.md#where-it-loses), with which so short a run will need somewhat more steps.
The runs had a time limit, which was too short, and a third at 4,096 gave nothing. So **Muon has no result above a width of 2,048, and Adam's rate was not swept on `desk`**. It is the best of the trials at 512.
At 4,096 we know only that the rate still holds for Adam. The runs are short, and [the gain shrinks in longer ones](muon-on-tiles.md#where-it-loses).

## Each part by itself

These are held-out losses in PyTorch, for 11 hidden layers of 512 after 150 steps of 2,048 rows, with one seed.

| | Text | Teacher | Examples |
|---|--:|--:|--:|
| Adam at 0.001 | 2.597 | 1.729 | 0.301 |
| Only an average added | 2.578 | 1.664 | 0.267 |
| Only a warm-up added | 2.522 | 1.750 | 0.326 |
| A warm-up, and rates and initial weights by width | 2.332 | 1.671 | 0.252 |
| And the average | 2.303 | 1.610 | 0.235 |
| And Muon on tiles of 128 | 2.041 | 1.486 | 0.260 |

**Width.** A layer that reads n activations gets 128 / n of the rate, and the last layer's initial variance shrinks alike. First layers, biases and vectors keep the whole rate. We did not try the two apart.
We guessed that Muon would want 1 / √n. But at 2,048, twice the rate of 1 / n was already worse on both tasks. We also guessed 0.01 for the base rate, at which deep networks nearly fail.
`MINIMIZE` reads the layers from the products of the forward pass, so a program of one's own and a widened model need no annotation. That costs a second binding.

**The schedule.** A cosine needs a last iteration, which a nightly job lacks. The root decay has none, leaves a short job nearly its whole rate, and stops at a tenth so that later nights still learn. Its length and floor are judgement: no trial ran for nights.

**The average** keeps the name `weights`, and the optimizer moves `weights_live`. The other way round needs no renaming, but queries of `m.weights` and exports would silently stop agreeing with `predict`.
Storing the difference of the two would have simplified imports, but the weights that are multiplied would then be computed afresh in each iteration.

**A stated `learning_rate` or `optimizer` gets none of this** unless it is `'auto'` or `'muon'`, since a rate that was tuned for a wide network would be cut many times over. Stored options lack the new fields, which read as off.

## What the average costs at 6 billion parameters

These are the planner's estimates for `target` in mixed precision. A node of 16 GB is taken to have 6.4 GB for training.

| | A version, before copies | The fullest node | An iteration |
|---|--:|--:|--:|
| SGD | 24 GB | 1.23 GB | 1.80 s |
| Adam | 72 GB | 1.52 GB | 1.81 s |
| Muon | 48 GB | 1.39 GB | 1.84 s |
| Muon and the average | 72 GB | 1.54 GB | 1.85 s |

So the average costs a node 60 MB in each copy of a commit, and 150 MB of memory. On nodes of one core the whole takes 1.37 of 1.6 GB.

## One pass over the flights

In PyTorch, with two layers of 128, 48 bins for each number and batches of 256, under Adam. An average over a quarter of training did as well as one over a tenth.

| Rate | Warm-up | Root decay | AUC, last weights | Averaged |
|--:|--:|--:|--:|--:|
| 0.001 | | | 0.718 | 0.722 |
| 0.003 | | | 0.721 | 0.725 |
| 0.01 | | | 0.715 | 0.719 |
| 0.01 | 10 | | 0.714 | 0.717 |
| 0.01 | 20 | | 0.714 | 0.719 |
| 0.01 | 10 | 1,000 | 0.721 | 0.722 |
| 0.01, with a last layer a tenth as large | 10 | 1,000 | 0.719 | 0.722 |
| 0.01 | 10 | 200 | 0.723 | 0.724 |
| 0.02 | 10 | 200 | 0.719 | 0.721 |

## Every other trial in PyTorch

Products are in bfloat16. *Text* predicts the next character of Python sources, and *teacher* is labelled by a random network. *Examples* imitates `generate_examples`, and *waves* is the benchmark's task.
*Poker* ranks hands of cards, and was first run after the rates and the schedule were fixed. "Muon 64 x 4" has tiles of 64 and four polynomials. Seeds are 1 unless stated.

| Hidden | Batch | Task | Optimizer | Rate | Also | Averaged, early (step) | At the end | Last weights |
|---|--:|---|---|--:|---|--:|--:|--:|
| 2 x 128 | 256 | teacher | Adam | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.802 (325) | 1.624 (1000) | 1.635 |
| 2 x 128 | 256 | teacher | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.784 (325) | 1.603 (1000) | 1.622 |
| 2 x 128 | 256 | teacher | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.751 (325) | 1.567 (1000) | 1.586 |
| 2 x 128 | 256 | teacher | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.729 (325) | 1.544 (1000) | 1.567 |
| 2 x 128 | 256 | teacher | Adam | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.738 (325) | 1.557 (1000) | 1.596 |
| 2 x 128 | 256 | teacher | Adam | 0.006 | base 128, warm-up 10, root 1000 | 1.723 (325) | 1.550 (1000) | 1.604 |
| 2 x 128 | 256 | teacher | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.694 (325) | 1.534 (1000) | 1.597 |
| 2 x 128 | 256 | teacher | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000 | 1.699 (325) | 1.547 (1000) | 1.626 |
| 2 x 128 | 256 | text | Adam | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 2.519 (325) | 2.195 (1000) | 2.223 |
| 2 x 128 | 256 | text | Adam | 0.003 | base 128, warm-up 10, root 1000 | 2.528 (325) | 2.193 (1000) | 2.221 |
| 2 x 128 | 256 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 2.485 (325) | 2.178 (1000) | 2.210 |
| 2 x 128 | 256 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 2.481 (325) | 2.179 (1000) | 2.222 |
| 2 x 128 | 256 | text | Adam | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 2.486 (325) | 2.212 (1000) | 2.265 |
| 2 x 128 | 256 | text | Adam | 0.006 | base 128, warm-up 10, root 1000 | 2.502 (325) | 2.216 (1000) | 2.274 |
| 2 x 128 | 256 | text | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 2.460 (325) | 2.195 (1000) | 2.259 |
| 2 x 128 | 256 | text | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000 | 2.493 (325) | 2.238 (1000) | 2.324 |
| 2 x 128 | 256 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.987 (325) | 0.993 (1000) | 0.966 |
| 2 x 128 | 256 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.890 (325) | 0.830 (1000) | 0.854 |
| 2 x 128 | 256 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.615 (325) | 0.734 (1000) | 0.753 |
| 2 x 128 | 256 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.274 (325) | 0.665 (1000) | 0.722 |
| 2 x 128 | 256 | waves | Adam | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 1.541 (325) | 0.667 (1000) | 0.715 |
| 2 x 128 | 256 | waves | Adam | 0.006 | base 128, warm-up 10, root 1000 | 1.321 (325) | 0.634 (1000) | 0.705 |
| 2 x 128 | 256 | waves | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000, inner rate x 0.5 | 0.967 (325) | 0.553 (1000) | 0.624 |
| 2 x 128 | 256 | waves | Muon 64 x 3 | 0.006 | base 128, warm-up 10, root 1000 | 0.910 (325) | 0.517 (1000) | 0.619 |
| 11 x 128 | 2048 | text | Muon 128 x 3 | 0.0015 | base 128, warm-up 10, root 1000 | 3.156 (50) | 2.471 (150) | 2.474 |
| 11 x 128 | 2048 | text | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 2.950 (50) | 2.386 (150) | 2.432 |
| 11 x 128 | 2048 | text | Muon 128 x 3 | 0.006 | base 128, warm-up 10, root 1000 | 2.925 (50) | 2.538 (150) | 2.632 |
| 11 x 128 | 2048 | waves | Muon 128 x 3 | 0.0015 | base 128, warm-up 10, root 1000 | 2.080 (50) | 1.134 (150) | 1.194 |
| 11 x 128 | 2048 | waves | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.870 (50) | 0.954 (150) | 1.082 |
| 11 x 128 | 2048 | waves | Muon 128 x 3 | 0.006 | base 128, warm-up 10, root 1000 | 1.829 (50) | 0.937 (150) | 1.099 |
| 11 x 256 | 2048 | text | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.857 (650) | 1.613 (2000) | 1.658 |
| 11 x 256 | 2048 | text | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.813 (650) | 1.647 (2000) | 1.745 |
| 11 x 256 | 2048 | text | Adam | 0.001 |  | 1.927 (650) | 1.635 (2000) | 1.709 |
| 11 x 256 | 2048 | text | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000, decay 0.3 | 1.791 (650) | 1.614 (2000) | 1.694 |
| 11 x 256 | 2048 | text | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000, inner rate x 0.4 | 1.745 (650) | 1.568 (2000) | 1.642 |
| 11 x 256 | 2048 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000 | 0.555 (650) | 0.288 (2000) | 0.318 |
| 11 x 256 | 2048 | waves | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 0.351 (650) | 0.191 (2000) | 0.242 |
| 11 x 256 | 2048 | waves | Adam | 0.001 |  | 0.696 (650) | 0.380 (2000) | 0.417 |
| 11 x 512 | 256 | teacher | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.856 (200) | 1.631 (600) | 1.748 |
| 11 x 512 | 256 | teacher | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.927 (200) | 1.728 (600) | 1.869 |
| 11 x 512 | 256 | text | Adam | 0.003 | base 128, warm-up 10, root 1000 | 2.839 (200) | 2.378 (600) | 2.442 |
| 11 x 512 | 256 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 2.745 (200) | 2.407 (600) | 2.507 |
| 11 x 512 | 256 | text | Adam | 0.001 |  | 2.976 (200) | 2.552 (600) | 2.638 |
| 11 x 512 | 256 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.423 (200) | 0.755 (600) | 0.888 |
| 11 x 512 | 256 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.106 (200) | 0.709 (600) | 0.900 |
| 11 x 512 | 1024 | teacher | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.790 (100) | 1.522 (300) | 1.591 |
| 11 x 512 | 1024 | teacher | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.710 (100) | 1.491 (300) | 1.589 |
| 11 x 512 | 1024 | text | Adam | 0.003 | base 128, warm-up 10, root 1000 | 2.715 (100) | 2.178 (300) | 2.251 |
| 11 x 512 | 1024 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 2.456 (100) | 2.068 (300) | 2.182 |
| 11 x 512 | 1024 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.392 (100) | 0.739 (300) | 0.853 |
| 11 x 512 | 1024 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 1.008 (100) | 0.653 (300) | 0.838 |
| 11 x 512 | 2048 | examples | Adam | 0.001 |  | 0.616 (50) | 0.267 (150) | 0.301 |
| 11 x 512 | 2048 | examples | Adam | 0.0003 |  | 0.902 (50) | 0.375 (150) | 0.381 |
| 11 x 512 | 2048 | examples | Adam | 0.001 | warm-up 20 | 0.539 (50) | 0.274 (150) | 0.326 |
| 11 x 512 | 2048 | examples | Adam | 0.003 | base 128, warm-up 20 | 0.364 (50) | 0.235 (150) | 0.252 |
| 11 x 512 | 2048 | examples | Adam | 0.01 | base 128, warm-up 20 | 0.332 (50) | 0.238 (150) | 0.260 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 0.5 | 0.304 (50) | 0.296 (150) | 0.353 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 0.435 (50) | 0.578 (150) | 0.764 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 2 | 1.800 (50) | 2.775 (150) | 2.774 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.003 | base 128, warm-up 20, inner rate x 3.3 | 0.452 (50) | 0.551 (150) | 1.209 |
| 11 x 512 | 2048 | examples | Muon 32 x 4 | 0.01 | base 128, warm-up 20 | 0.515 (50) | 1.024 (150) | 3.101 |
| 11 x 512 | 2048 | examples | Muon 128 x 4 | 0.01 | base 128, warm-up 20 | 0.393 (50) | 0.474 (150) | 0.664 |
| 11 x 512 | 2048 | examples | Muon 64 x 2 | 0.01 | base 128, warm-up 20 | 0.458 (50) | 0.610 (150) | 1.016 |
| 11 x 512 | 2048 | examples | Muon 64 x 3 | 0.01 | base 128, warm-up 20 | 0.457 (50) | 0.605 (150) | 0.784 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 0.496 (50) | 0.865 (150) | 1.713 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 0.389 (50) | 0.421 (150) | 0.712 |
| 11 x 512 | 2048 | examples | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 0.485 (50) | 0.954 (150) | 1.284 |
| 11 x 512 | 2048 | examples | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 0.304 (50) | 0.260 (150) | 0.286 |
| 11 x 512 | 2048 | poker | Adam | 0.0015 | base 128, warm-up 10, root 1000 | 0.982 (50) | 0.874 (150) | 0.810 |
| 11 x 512 | 2048 | poker | Adam | 0.006 | base 128, warm-up 10, root 1000 | 0.976 (50) | 0.272 (150) | 0.230 |
| 11 x 512 | 2048 | poker | Adam | 0.001 |  | 0.981 (50) | 0.831 (150) | 0.757 |
| 11 x 512 | 2048 | poker | Adam | 0.003 | base 128, warm-up 10, root 1000 | 0.980 (50) | 0.810 (150) | 0.858 |
| 11 x 512 | 2048 | poker | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000 | 0.941 (50) | 0.037 (150) | 0.051 |
| 11 x 512 | 2048 | poker | Adam | 0.001 | seed 2 | 0.980 (50) | 0.797 (150) | 0.714 |
| 11 x 512 | 2048 | poker | Adam | 0.003 | base 128, warm-up 10, root 1000, seed 2 | 0.979 (50) | 0.803 (150) | 0.810 |
| 11 x 512 | 2048 | poker | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000, seed 2 | 0.917 (50) | 0.030 (150) | 0.048 |
| 11 x 512 | 2048 | poker | Adam | 0.001 | seed 3 | 0.982 (50) | 0.969 (150) | 0.948 |
| 11 x 512 | 2048 | poker | Adam | 0.003 | base 128, warm-up 10, root 1000, seed 3 | 0.980 (50) | 0.729 (150) | 0.634 |
| 11 x 512 | 2048 | poker | Muon 128 x 3 | 0.003 | base 128, warm-up 10, root 1000, seed 3 | 0.944 (50) | 0.031 (150) | 0.052 |
| 11 x 512 | 2048 | teacher | Adam | 0.001 |  | 2.001 (50) | 1.664 (150) | 1.729 |
| 11 x 512 | 2048 | teacher | Adam | 0.0003 |  | 2.059 (50) | 1.770 (150) | 1.786 |
| 11 x 512 | 2048 | teacher | Adam | 0.001 | warm-up 20 | 2.051 (50) | 1.668 (150) | 1.750 |
| 11 x 512 | 2048 | teacher | Adam | 0.003 | base 128, warm-up 20 | 1.940 (50) | 1.610 (150) | 1.671 |
| 11 x 512 | 2048 | teacher | Adam | 0.01 | base 128, warm-up 20 | 2.055 (50) | 1.614 (150) | 1.720 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 0.5 | 1.794 (50) | 1.555 (150) | 1.655 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 2.206 (50) | 1.925 (150) | 1.993 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 2 | 2.705 (50) | 2.728 (150) | 2.727 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.003 | base 128, warm-up 20, inner rate x 3.3 | 2.196 (50) | 1.935 (150) | 1.956 |
| 11 x 512 | 2048 | teacher | Muon 32 x 4 | 0.01 | base 128, warm-up 20 | 2.619 (50) | 2.129 (150) | 2.118 |
| 11 x 512 | 2048 | teacher | Muon 128 x 4 | 0.01 | base 128, warm-up 20 | 1.917 (50) | 1.819 (150) | 1.878 |
| 11 x 512 | 2048 | teacher | Muon 64 x 2 | 0.01 | base 128, warm-up 20 | 2.367 (50) | 1.925 (150) | 1.969 |
| 11 x 512 | 2048 | teacher | Muon 64 x 3 | 0.01 | base 128, warm-up 20 | 2.168 (50) | 1.881 (150) | 1.955 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 2.176 (50) | 2.027 (150) | 2.074 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 2.412 (50) | 1.852 (150) | 1.917 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 2.131 (50) | 1.991 (150) | 2.020 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.003 | base 128, warm-up 10, inner rate x 0.5 | 1.762 (50) | 1.494 (150) | 1.574 |
| 11 x 512 | 2048 | teacher | Muon 64 x 4 | 0.003 | base 128, warm-up 10 | 1.753 (50) | 1.496 (150) | 1.587 |
| 11 x 512 | 2048 | teacher | Muon 32 x 4 | 0.003 | base 128, warm-up 10 | 1.785 (50) | 1.518 (150) | 1.605 |
| 11 x 512 | 2048 | teacher | Muon 128 x 4 | 0.003 | base 128, warm-up 10 | 1.732 (50) | 1.486 (150) | 1.558 |
| 11 x 512 | 2048 | teacher | Muon 64 x 2 | 0.003 | base 128, warm-up 10 | 1.764 (50) | 1.505 (150) | 1.612 |
| 11 x 512 | 2048 | teacher | Muon 64 x 3 | 0.003 | base 128, warm-up 10 | 1.758 (50) | 1.514 (150) | 1.592 |
| 11 x 512 | 2048 | text | Adam | 0.001 |  | 3.208 (50) | 2.578 (150) | 2.597 |
| 11 x 512 | 2048 | text | Adam | 0.0003 |  | 3.296 (50) | 2.679 (150) | 2.692 |
| 11 x 512 | 2048 | text | Adam | 0.001 | warm-up 20 | 3.205 (50) | 2.499 (150) | 2.522 |
| 11 x 512 | 2048 | text | Adam | 0.003 | base 128, warm-up 20 | 2.998 (50) | 2.303 (150) | 2.332 |
| 11 x 512 | 2048 | text | Adam | 0.01 | base 128, warm-up 20 | 3.100 (50) | 2.449 (150) | 2.488 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 0.5 | 2.591 (50) | 2.163 (150) | 2.292 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 3.051 (50) | 2.514 (150) | 2.592 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.01 | base 128, warm-up 20, inner rate x 2 | 3.574 (50) | 3.551 (150) | 4.216 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.003 | base 128, warm-up 20, inner rate x 3.3 | 3.023 (50) | 2.453 (150) | 2.537 |
| 11 x 512 | 2048 | text | Muon 32 x 4 | 0.01 | base 128, warm-up 20 | 3.438 (50) | 2.847 (150) | 2.850 |
| 11 x 512 | 2048 | text | Muon 128 x 4 | 0.01 | base 128, warm-up 20 | 2.787 (50) | 2.411 (150) | 2.534 |
| 11 x 512 | 2048 | text | Muon 64 x 2 | 0.01 | base 128, warm-up 20 | 3.450 (50) | 2.705 (150) | 2.723 |
| 11 x 512 | 2048 | text | Muon 64 x 3 | 0.01 | base 128, warm-up 20 | 3.104 (50) | 2.526 (150) | 2.592 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 3.041 (50) | 2.645 (150) | 2.749 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.01 | base 128, warm-up 20 | 3.309 (50) | 2.490 (150) | 2.597 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.003 | base 128, warm-up 10, inner rate x 0.5 | 2.603 (50) | 2.074 (150) | 2.135 |
| 11 x 512 | 2048 | text | Muon 64 x 4 | 0.003 | base 128, warm-up 10 | 2.558 (50) | 2.069 (150) | 2.158 |
| 11 x 512 | 2048 | text | Muon 32 x 4 | 0.003 | base 128, warm-up 10 | 2.641 (50) | 2.113 (150) | 2.207 |
| 11 x 512 | 2048 | text | Muon 128 x 4 | 0.003 | base 128, warm-up 10 | 2.517 (50) | 2.041 (150) | 2.123 |
| 11 x 512 | 2048 | text | Muon 64 x 2 | 0.003 | base 128, warm-up 10 | 2.616 (50) | 2.103 (150) | 2.193 |
| 11 x 512 | 2048 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10 | 2.563 (50) | 2.070 (150) | 2.168 |
| 11 x 512 | 2048 | waves | Muon 64 x 4 | 0.003 | base 128, warm-up 10, inner rate x 0.5 | 1.499 (50) | 0.775 (150) | 0.904 |
| 11 x 512 | 2048 | waves | Muon 64 x 4 | 0.003 | base 128, warm-up 10 | 1.323 (50) | 0.751 (150) | 0.915 |
| 11 x 512 | 2048 | waves | Muon 32 x 4 | 0.003 | base 128, warm-up 10 | 1.426 (50) | 0.774 (150) | 0.969 |
| 11 x 512 | 2048 | waves | Muon 128 x 4 | 0.003 | base 128, warm-up 10 | 1.268 (50) | 0.737 (150) | 0.906 |
| 11 x 512 | 2048 | waves | Muon 64 x 2 | 0.003 | base 128, warm-up 10 | 1.468 (50) | 0.766 (150) | 0.941 |
| 11 x 512 | 2048 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10 | 1.311 (50) | 0.750 (150) | 0.912 |
| 11 x 512 | 2048 | waves | Adam | 0.0003 | warm-up 10 | 2.172 (50) | 1.292 (150) | 1.328 |
| 11 x 512 | 2048 | waves | Adam | 0.0006 | warm-up 10 | 2.010 (50) | 1.083 (150) | 1.156 |
| 11 x 512 | 2048 | waves | Adam | 0.0012 | warm-up 10 | 1.954 (50) | 0.915 (150) | 0.999 |
| 11 x 512 | 2048 | waves | Adam | 0.0015 | base 128, warm-up 10, root 1000 | 2.014 (50) | 1.153 (150) | 1.170 |
| 11 x 512 | 2048 | waves | Adam | 0.003 | base 128, warm-up 10, root 1000 | 1.919 (50) | 0.925 (150) | 0.996 |
| 11 x 512 | 2048 | waves | Adam | 0.006 | base 128, warm-up 10, root 1000 | 2.128 (50) | 0.858 (150) | 0.952 |
| 11 x 2048 | 2048 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10 | 2.846 (25) | 2.197 (75) | 2.248 |
| 11 x 2048 | 2048 | text | Muon 64 x 3 | 0.003 | base 128, warm-up 10, inner rate x 2 | 3.009 (25) | 2.274 (75) | 2.355 |
| 11 x 2048 | 2048 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10 | 1.916 (25) | 0.899 (75) | 1.153 |
| 11 x 2048 | 2048 | waves | Muon 64 x 3 | 0.003 | base 128, warm-up 10, inner rate x 2 | 2.028 (25) | 1.081 (75) | 1.273 |

## With Adam's rate swept

These replace the shares of time above. They are from `weft bench learning` on 912e86e1, in 8 bits, on 32 Zen 3 cores, with three new seeds at each width. Adam had the rule for widths, the warm-up and the average too.

| Width | Adam's rates | Steps of the defaults to Adam's best loss in 80 | Share of Adam's time |
|---|---|---|---|
| 2,048 | 0.0015, 0.003 and 0.006, the best for each seed | 40, 42, 46 | 0.59, 0.51, 0.67 |
| 4,096 | 0.0015 | 39, 41, 42 | Disturbed, 0.53, 0.56 |

The best rates lay at the ends of the sweep, and with the loss of step 70 as the goal one seed gives 0.74. Plain Adam at 0.001 learned nothing in 80 steps at 2,048. All of this is on the table that we tuned to.

## The main job on the mended recipe

The recipe changed when we mended [layers that die on a weak signal](dead-units.md). To see that the main job still runs and learns, 45dc9e81 and b360e2c9 took turns at
`taskset -c 0-7 ./weft bench desk --seconds 45 --optimizer muon --seed 7`, on Zen 3 (family 25). That trains 42.5 million parameters in 8 bits, with batches of 4,096. The rows are in the order of the runs.

| Build | Iterations | Seconds | Last loss | Samples a second, steady | Over the whole statement | Peak in float32, GFLOP/s | Whole statement's share of it |
|---|--:|--:|--:|--:|--:|--:|--:|
| 45dc9e81 | 29 | 46.2 | 0.377 | 3,285 | 2,570 | 699 | 94% |
| b360e2c9 | 28 | 46.6 | 0.431 | 3,219 | 2,459 | 710 | 88% |
| 45dc9e81 | 28 | 46.3 | 0.433 | 3,097 | 2,478 | 738 | 86% |
| b360e2c9 | 25 | 47.3 | 0.382 | 2,781 | 2,166 | 678 | 82% |
| 45dc9e81 | 28 | 46.6 | 0.433 | 3,159 | 2,460 | 718 | 87% |
| b360e2c9 | 29 | 46.6 | 0.378 | 3,393 | 2,551 | 683 | 95% |

Every run began at a loss of 2.806. The last loss is that of one batch, so it compares only at the same iteration: 0.433 against 0.431 at the 28th, and 0.377 against 0.378 at the 29th.
The medians are 3,159 against 3,219 samples a second when steady, and 2,478 against 2,459 over the whole statement. Both differences are smaller than the spread of either build.
One run of the new build was 12% slower than the release's median, and we do not know why.

The machine was not idle: [a second cluster](witnesses.md#what-it-costs-beside-training) started and trained on other cores for the first minute or so of each two-minute run, which includes the measuring of the peak.
So the shares are rough. Runs this short also say nothing about what the mend does later in a job.
