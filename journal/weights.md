# Rows that count more than once

## The problem

Each batch's loss was divided by that batch's own weights, as PyTorch's weighted cross-entropy is. The mean of such ratios is not the ratio of the means: a heavy row can count for one batch at most.
Rows grouped with `count(*)` as their weight predicted 48.3 where the same rows ungrouped gave 15.0, and a balanced rare class got 0.19 for 0.47. The held-out loss was the true weighted one, so training minimised another loss than was judged.
Fitting ignored weights too. A placeholder of -9999 in rows of weight 0 set the label's scale, and took R² from 1.00 to -43.

## The divisor

| Option | Outcome |
|---|---|
| Larger batches | About right with 8,192 rows for that class, and wrong again for a rarer one |
| The mean weight at `CREATE MODEL`, stored in the encoding | Unbiased, but old encodings lack it, and weights that grow from night to night would change the rate of SGD and what `clip_norm` means. Not built |
| A running mean, as state of the program | Biased at first, and one more table in every version. Not built |
| Divide `class_weights[i]` itself | A program of one's own may count with it, and would get other counts. Not built |
| **The mean over the job's rows, in a second table** | 14.1 for 15.0, and 0.47 for 0.47, after 2,000 iterations |

Every scan for a job's rows already passes all of them, so it adds their weights exactly. The mean is then the same for every window, layout and attempt, and for all trials of a search. It travels in the spool's index.
`relative_weights[i]` is a row's weight over that mean, and the loss is `mean(losses * relative_weights[i])`, which also saves a sum over the whole batch. A program that has its own table of that name keeps it.
Whoever draws rows with other chances than equal ones has one thing to do: divide this table by a row's relative chance.

The migration gives stored networks with weights today's text. Their versions keep the text that made them.
The two oldest fixtures of `UpgradeTest` had the bits to which their weighted classifier trains on. Those were biased, so that test now has today's bits for it, and the old builds' for every other model.

## Fitting

Means and deviations are weighted: of numbers, elements, terms' amounts and the label, and the waves that stand in for a missing date. The sums stay exact, so grouped rows give the very bits of the ungrouped ones.
`Surplus` holds only what the weights add beyond 1, so a source without weights does no more arithmetic, and gets the encoding that it got before.

- Rarity, bins and what is "a few" count rows, since a network learns from rows. But a value with over a twentieth of the weight is no stray: the one row of all the zeros would otherwise be skipped as a wild label.
- `class_weights` do not enter the fit. They say what a mistake costs, and not how many rows there are.
- `drift` compares rows with rows, since its input may have no weights. So what it compares with is not weighted.
- A row of weight 0 is left out of the fit, the batches, the holdout and the job's counts. Kept, its placeholder would lie beyond the label's bounds, and count as a skipped row, which withholds a night.
  We first left its class out too, and a script's third probability vanished. Clients take those by position, so the class stays.

## Tried by someone who did not write it

Weights of 1e-300 and 1e300, and weights that grew or shrank by 1e20 between nights, gave the cells' weighted means. Weights that vanish, overflow, or are negative or NaN gave errors that name the cause.
Searches, clones, imports, widening, residual blocks, 8 bits and the provisional update all learned those means, and ONNX agreed with `predict`. Both printed forms of a weighted model trained to its bits.
The fingerprint was the same on one node and on three, also when a node was killed during a job on six million rows. Four models of 45dc9e81 predicted what they had, and trained on.
On that release, the heavy rows of `KnownAnswersTest` miss by 30 and 29 where 15 is allowed, and its weak signals by 258 and 395 where 60 is.

Two faults were found: [rows of weight 0 hid duplicates](bugs/weightless-rows-hid-duplicates.md), and [the check for a constant believed one rare label](bugs/one-rare-label-passed-for-an-effect.md).
One night was withheld as not scored, after the weights had shrunk by 1e40 and the model had been refitted.

**The 14.1 above was a dead network's.** Once [silent units came back](dead-units.md), the same grouped rows predicted 26.2, so D202 breaks again. These are the two regions' predictions after 2,000 iterations, and both should be about 15.

| Recipe | Seed 0 | Seed 1 |
|---|---|---|
| The default | 30.8 and 21.6 | 20.4 and 27.2 |
| Its printed program, edited so that no unit counts as silent | 14.14 for both, to the last digit | 12.86 for both |
| With GELU | 11.8 and 11.6 | |
| Batches of 2,048 | 14.8 and 15.1 | |
| Adam | 8.4 and 13.4 | 15.8 and 15.2 |
| SGD, at a rate of 0.003 | 15.15 and 15.15 | |

SGD is linear in the gradient, and gets the mean. Muon's step keeps its size however heavy the batch is, so the light rows win: after 3,000 iterations three seeds still gave 17.6 to 23.2.
Choosing Adam for uneven weights would pass D202, but with a miss of 27% for one seed, so that was not built.

## Portions

With the mean as divisor, the gradient was right only on average. A row that holds a third of the weight came in one batch of sixty, and every optimizer that bounds its steps undercounted it.

| Option | Outcome |
|---|---|
| Adam for uneven weights | Biased too, as the table below shows. Not built |
| Repeat a row as its segment is loaded | Needs no guess. But in a large source all its portions would come together, which is a heavy stretch in place of a heavy batch. Not built |
| An order of its own for each band of weights, mixed by the bands' sums | Needs no mean in advance, but a guess at each band's size, and a band of two rows begins a pass at every other example. Not built |
| A limit from the batch's size | The trials of a search could no longer share their spool. Not built |
| **Deal a row of weight w as ceil(w / limit) equal portions, which are copies to the dealer** | Chosen |

The limit is the power of two between three and six times the job's mean weight. So mild weights change no batch, and a pass grows by a third at most. The scan has to guess the mean. It takes the gateway's last, or 1, and is repeated only if some row would have been divided otherwise.

100,000 rows in two regions, whose means are 14.9 and 24.0, after 1,000 iterations. These are the worst misses of four seeds. Adam and SGD have `average_iterations` here. Without it we first took their noise, up to 3.4, for a bias, but ungrouped rows missed by 4.8.

| Optimizer | Grouped, before | In portions | Ungrouped |
|---|--:|--:|--:|
| Muon | 18.1 | 1.1 | 0.5 |
| Adam | 10.1 | 0.2 | |
| SGD with a `clip_norm` of 0.5 | 55.9 | 0.3 | |

- Only a program that reads `relative_weights` gets portions. One that takes `class_weights[i]` for an exposure, say, would get other answers.
- An epoch stays as many examples as there are rows, so that a statement trains for as long as it did.
- A key's rarity counts rows, and not portions. Rare keys are hidden from the first pass on, since portions come again within it, and from all rows alike, since hiding only the heavy rows' keys would give their class away.
