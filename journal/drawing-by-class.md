# Drawing by class

## The problem

With a label of 0.5%, a batch of 4,096 has twenty rows of the class that the model is there to find, and a batch of 256 has one. Trials in PyTorch had shown what to do about it:
thin the commonest class to half of the batch, add the logarithm of each class's chance to its logit in training, and stop when the rare rows have come twice, since they are then learned by heart.

The choice of rows had to stay a function of the definition, the seed, the version and the snapshot. So it cannot depend on how long a job is.

## The order

Only the last was built.

| Option | Why not |
|---|---|
| Keep a common row if its hash is under the chance | The chance follows from the classes' sizes, which only the scan finds. And equal chances afterwards would need another scan |
| Give each rare row many copies in one order, as [heavy rows](weights.md#portions) have | Copies are dealt independently. When rare rows have come twice on average, 14% have never come, and 5% five times or more |
| An order for each class | A label may have thousands, each with a window and a guess of its own |
| **An order for each thinned class, and one for all others. `Mix` takes from them in turn** | Chosen |

Whose turn it is depends on the position alone, and the chances are worked out after the scan, from exact counts. The guess decides only the windows, and which class is apart. One spool serves the thinned part and the rest.

A version records how many examples each order has given. That is both where the next job goes on, and the count for the cap. So two jobs give the bits of one, and a table that grows is thinned again only until the count reaches twice its rare rows.
After that the orders are mixed in their natural shares. That is not quite the order of `'equal'`: each batch has its share of rare rows to within one.

## The program

- `log_chances[i]` has a row for each example, so the change to equal chances can fall within a batch.
- The minimised loss is that of the thinned batches, about 0.5 where the source's is 0.03. Reported, it would have dropped at the change, and could not be compared with a held-out loss or a constant's. So `LOSS` is a second mean, weighted back to the source.
- A class's share is its share of the weight. By rows, a class that `class_weights` had balanced would have filled half of the batch at 800 times the weight.
- The shares at which the last biases start are written into the program's text, so its printed form trains to the same bits.
- Keys are counted in the whole source, and hidden in all classes from the same position on. Counts from a segment, which now has one class, would have given the label away.

Two thresholds keep the old batches where there is little to gain. A class must have two thirds of the weight, below which thinning saves a ninth of the steps at most. And a new model is drawn by class only from 10,000 rows on, for the reason under the small tables below.

## What it gained

All ran on two nodes on a busy AMD Zen 5, with the default network. The synthetic tables have eight numbers and a label of 0.5% whose true probability is known. Their losses are the expected ones on 50,000 new rows.

**Steps,** in batches of 4,096 from 20 million rows, for two seeds. No rare row repeats before step 45, and the chances are equal from about step 95 on. `'equal'` also starts its biases at 0, and we did not measure the two changes apart.

| Label | `'equal'` after 150, 300 and 600 steps | By class, the first measured step that beats those | Its loss after 90 and 300 |
|---|---|---|---|
| Noisy | 0.03008, 0.02992, 0.02971 | 20, 30, 30 | 0.02940, 0.02955 |
| | 0.03009, 0.02992, 0.02980 | 20, 30, 30 | 0.02940, 0.02959 |
| Nearly certain | 0.01291, 0.01204, 0.01126 | 50, 50, 70 | 0.01096, 0.01122 |
| | 0.01301, 0.01190, 0.01134 | 50, 50, 70 | 0.01100, 0.01121 |

So it takes a third of the steps at worst, and a twentieth at best. But the loss rises again by 0.5 to 2% once the chances are equal, since the gradients are then noisier at the same rate.
From step 50 on, predicted over actual positives was 0.97 to 1.04, against 0.90 to 1.09 for `'equal'` from step 150 on. Before that, the nearly certain label swung between 0.55 and 1.66.

**Thirty nights** of 40 batches of 256, on a million rows that gain 30,000 a night.

After the first night the loss was 0.0300 against 0.0487. From the fifth on the two were level, at 0.0308 to 0.0319, so nothing was learned by heart.
But the model by class predicted 0.77 to 1.01 times the actual positives, where `'equal'` gave 0.86 to 1.17. That is of four seeds, three of which ran for twenty nights. **So in small batches it is calibrated worse.**

We first blamed the short stretch of thinning with which each night begins, but one job on a table that did not grow gave 0.82 to 0.90 too. Then we took the changes apart, for two seeds, after 800 batches:

| Last biases | Order | Predicted over actual | Loss |
|---|---|---|---|
| 0 | In turn, hardly thinned | 1.06, 1.05 | 0.03102, 0.03087 |
| The shares | In turn, hardly thinned | 0.72, 0.88 | 0.03092, 0.03075 |
| The shares | Uniform | 0.84, 0.94 | 0.03070, 0.03050 |
| The shares | Thinned for 80 batches, then uniform | 0.84, 0.88 | 0.03127, 0.03071 |

It comes with the start at the shares, and with neither the thinning nor the turns. Our guess is that Muon, whose steps have one size, undercounts a class that has about one row in a batch, and that a bias which starts far too high makes up for it.
Batches of 4,096 do not show it. [The mend](#few-rare-rows-in-a-batch) came later.

**The tables of the benchmarks,** as AUC, for three seeds and a test set of our own. The others have no such class.

| Table | Rows | `'equal'` | By class |
|---|--:|---|---|
| flights, two seeds | 2.5 M | 0.736, 0.735 | 0.740, 0.741 |
| Adult | 26,000 | 0.923, 0.923, 0.922 | 0.924, 0.924, 0.923 |
| credit_data | 3,600 | 0.858, 0.858, 0.858 | 0.858, 0.857, 0.859 |
| mlc_churn | 4,000 | 0.895, 0.897, 0.897 | 0.896, 0.895, 0.899 |
| lending_club | 7,900 | 0.765, 0.764, 0.765 | 0.766, 0.755, 0.752 |

We had expected a small table not to notice, since it is thinned for only a few batches. lending_club lost in two seeds of three, and we did not find out why. So the default begins at 10,000 rows, and the last three keep their bits.

## What a second reader tried

All ran on three nodes, on a busy AMD Zen 5.

| Trial | Outcome |
|---|---|
| 3 million rows that mostly repeat, with heavy rows and a holdout: one job of 1,400 iterations, and three whose leader was killed in two scans | The same bits |
| The printed program; a search on a trained model and on a new one | The same bits |
| A rare class that becomes the majority, then vanishes, and a last night with one class | Thinned as it should be. After 300 iterations, 0.129 and 0.122 for 0.128 and 0.123 |
| `RESTORE`, and `ALTER` in both directions, also of a model of 45dc9e81 | `training_batch` shows each run's own chances |
| Regressions whose weights are a few huge ones, span five orders at 1e-20, fall as 1 / n from 1e25, or are mostly 0 | The weighted means, to 1.6% |
| Two passes of batches beside a holdout | No held-out row, and in each pass every other row once |
| A refit before the first training | [A bug](bugs/first-biases-kept-the-old-classes.md) |
| Classifiers with such weights, and with `class_weights` from 0.01 to 1,000 | The weighted odds, but 13 and 20% too low at a share of 0.3%. And [a bug](bugs/masked-rows-passed-for-an-effect.md) |

Part of the low probabilities comes from the average of the weights. With a label of 0.5% and the defaults, 17 versions of two seeds predicted 0.89 times the positives. The same runs without `average_iterations` gave 0.95, but swung from 0.71 to 1.10.
So noisy logits are nearly calibrated, and their mean is too low. The gap closed to 0.96 by step 3,200. `'equal'` swung from 0.66 to 1.39.

## Few rare rows in a batch

We rebuilt the default network and its recipe in NumPy, without the bins, to see the live weights beside their average. These are predicted over actual positives in batches of 256, for two or three seeds.
The live weights are measured on batches 401 to 800, and the average after the last.

| Rare rows in a batch | Start and optimizer | Live | Averaged |
|--:|---|---|---|
| 1.3 | Biases at 0, uniform, Muon | 1.12 to 1.15 | 0.98 to 1.02 |
| 1.3 | The shares, uniform, Muon | 0.94 to 0.99 | 0.87 |
| 1.3 | The shares, thinned, Muon | 0.95 to 0.97 | 0.86 to 0.87 |
| 1.3 | The shares, thinned, Adam | 1.01 | 0.89 to 0.98 |
| 0.25 | The shares, thinned, Muon | 0.69 to 0.88 | 0.46 to 0.56 |
| 0.25 | The shares, thinned, Adam | 0.99 to 1.05 | 0.76 to 1.09 |
| 5 | The shares, thinned, Muon | 0.97 to 0.98 | 0.88 to 0.95 |
| 13 | The shares, thinned, Muon | 0.99 to 1.00 | 0.93 to 0.98 |

So the thinning is innocent, and the shares only uncover two faults.

- **Muon undercounts.** Its step is as long after a batch without a rare row as after one with three. Adam's live weights are right.
- **The average is lower than its parts.** A rare class's probability is the exponential of its logit, so noisy logits that are right on average have a mean that is too low. The noise grows with the rate, and with fewer rare rows.

Biases at 0 hide both by a third fault: their live weights predict too much for thousands of steps. We suppose that the first, huge gradients linger in Adam's second moment, and slow the layers that would correct it.

Then we tried the cures in Weft, on two nodes, on the noisy label of 0.5%. The range is of three seeds, after 200, 400, 800 and 2,400 batches of 256.

| Option | Predicted over actual | Mean miss | Loss after 40, 200 and 2,400 batches |
|---|---|--:|---|
| `'equal'` | 0.84 to 1.10 | 5.8% | 0.0480, 0.0310, 0.0302 |
| By class, as it was | 0.83 to 0.95 | 11.4% | 0.0298, 0.0309, 0.0301 |
| Without the shares, two seeds | 0.93 to 1.03, but 1.8 after 40 | 2.8% | 0.0316, 0.0307, 0.0307 |
| Adam at 0.003 | 0.91 to 0.99 | 4.6% | not measured, 0.0304, 0.0300 |
| **Adam at 0.001** | 0.94 to 1.01 | 3.3% | 0.0302, 0.0299, 0.0298 |

Dropping the shares would have been simplest, but it ended with a worse loss than uniform rows. We then took Adam alone for the cure, and a label of 0.19% proved us wrong.
After 400 batches, three seeds gave 0.78 to 0.87 as it was, 0.84 to 0.92 with Adam, 0.88 to 0.91 at 0.001, and 0.93 to 0.97 at 0.0005. `'equal'` gave 0.69, 0.83 and 1.19.

So a new model that is drawn by class, and leaves its optimizer to Weft, gets Adam if some class has under 16 rows in a uniform batch. If all its rare classes together have so few, the rate falls with their root, as it would for a smaller batch, to 0.0005 at the least.
The 16 lies between the 13 above and the 20 that were sound in batches of 4,096. Whoever names Muon for such a batch gets it, with biases at 0.

As built, that is a rate of 0.0009 for the label of 0.5%, and three seeds gave 0.95 to 1.02 from batch 40 to 6,400. At 6,400, two seeds had given 0.88 and 0.89 before, and `'equal'` gave 0.96 and 0.98.
But by then the rare rows have come 3.6 times, against 1.6 with `'equal'`, and the loss has risen again: 0.0306 to 0.0308, against 0.0313 before and 0.0302 to 0.0304 with `'equal'`.

The price is a slower start where the label is nearly certain. With one seed and 0.001, its loss after 40 batches was 0.0208, where it had been 0.0140 and `'equal'` has 0.0382. From 200 batches on it was the lowest of the three.
One stray class is enough to cost a model Muon. We measured no label with several rare classes.

### A second reader's label

Someone who had not written this made 200,000 rows with 1,079 positives, whose log odds are linear in one column, a product of two others and a category. These are predicted shares of 20,000 new rows, over the share of positives in training. Each row is one seed, unless it says otherwise.

| Options | Recipe | After 300, 600 and 1,200 batches |
|---|---|---|
| None, three seeds | Adam at 0.0009 | 0.97 to 0.99, 0.99 to 1.01, 0.95 to 0.97 |
| `class_chances = 'equal'` | Muon at 0.003 | 1.12, 0.93, 1.01 |
| `optimizer = 'muon'` | Muon at 0.003 | 1.02, 1.06, 1.07 |
| `optimizer = 'adam'` | Plain Adam at 0.001 | 0.96, 0.95, 0.93 |
| `learning_rate = 0.003` | Plain Adam | 0.87, 0.95, 0.92 |

So **the mend holds,** and what is named stays. Two rare classes of 0.5% and 0.26% came to 0.99 each after 1,200 batches. The text of `SHOW CREATE MODEL` made a model with the same text and the same predicted share. `ALTER MODEL` refuses `batch_size`.
The winners of a search over batches, and of the default search, gave 0.97 and 1.02. A search that took a model from batches of 4,096 to 256 left it with Muon, as foreseen below, and it gave 0.98 at the search's end.

**Large batches overfit sooner than with `'equal'`.** Batches of 4,096 have 22 rare rows, and keep Muon. After 2, 6 and 12 epochs they gave 1.01, 0.71 and 0.35, where `'equal'` gave 1.04, 0.98 and 0.67. The loss on new rows ended at 0.099 against 0.046, and plain Adam's at 0.081.
The thinning lasts a batch or two there, so we suppose that the start at the shares lets the network memorise sooner. With a `holdout` and `patience = 3`, the published version gave 1.01.

## The rate falls when the rare rows are used up

That finding was real. These are of three seeds in Weft, on two nodes of a busy Emerald Rapids: 200,000 rows with 1,188 positives, six numbers and a category, in batches of 4,096.
Each cell has predicted over actual positives and the expected loss, on 20,000 new rows. An epoch is 49 steps.

| Option | 50 steps | 100 | 200 | 300 | 600 |
|---|---|---|---|---|---|
| `'equal'` | 0.17, 0.0384 | 0.98, 0.0314 | 0.94, 0.0310 | 0.85, 0.0349 | 0.31, 0.0728 |
| By class, as it was | 0.95, 0.0303 | 0.93, 0.0320 | 0.65, 0.0440 | 0.32, 0.0683 | 0.20, 0.1292 |
| `decay_iterations = 20` | 1.01, 0.0304 | 0.95, 0.0308 | 0.87, 0.0353 | 0.75, 0.0410 | 0.37, 0.0616 |
| **`decay_iterations = 4`** | 1.05, 0.0312 | 1.00, 0.0303 | 0.94, 0.0310 | 0.91, 0.0325 | 0.80, 0.0386 |

So the best loss was never worse, and the curve was only run through two to four times as fast. Both overfit in the end. A NumPy copy with fewer bins took the causes apart, for two seeds:

| Biases, order and recipe | Best loss | After 600 steps |
|---|---|---|
| At 0, uniform | 0.0311 | 0.94, 0.0331 |
| At 0, thinned | 0.0311 | 0.93, 0.0332 |
| The shares, uniform | 0.0309 | 0.60, 0.0497 |
| The shares, thinned | 0.0309 | 0.69, 0.0454 |
| And Muon's step scaled by its momentum's size | 0.0309 | 0.76, 0.0411 |
| And Adam in its place | 0.0309 | 0.87, 0.0343 |
| And a rate of 0.001 | 0.0309 | 0.94, 0.0321 |
| And a decay of 10 | 0.0309 | 0.96, 0.0315 |

It is the shares, and not the thinning. Biases at 0 act as a low rate, presumably because their first huge gradients stay in Adam's second moment. A lower rate throughout would also slow a large table, whose rare rows do not repeat.
So the default decay is now the number of thinned batches, from 4 to the usual 1,000. It is no less than 1,000 times the square of the rare share over a fifth, so a label with a fifth, such as Adult's, keeps its bits. That curve is judgement: we measured only its rare end.

Batches of 256 had been no worse than `'equal'`, thanks to their lower rate. Their decay is later by the square of that, which is about 200 here. For two seeds, after 400, 1,600 and 4,700 steps:

| Option | Predicted over actual | Loss |
|---|---|---|
| `'equal'` | 1.06, 0.86, 0.21 | 0.0313, 0.0337, 0.1063 |
| By class, as it was | 0.97, 0.89, 0.27 | 0.0304, 0.0336, 0.0788 |
| With a decay of 200 | 0.98, 0.91, 0.46 | 0.0303, 0.0325, 0.0597 |

## No cure in Muon itself

We wanted to delete the switch to Adam. The last layer and the biases were under Adam already. These are means of six seeds in NumPy, for 0.12% in uniform batches of 256, with biases at 0.

| Inner layer | Predicted over actual after 400, 800 and 1,600 steps | Last loss |
|---|---|--:|
| Muon | 0.70, 0.86, 0.76 | 0.0090 |
| Adam | 0.92, 1.03, 0.91 | 0.0086 |
| Muon, scaled by its momentum's length over that length's running mean | 0.89, 0.93, 0.82 | 0.0089 |
| Muon, with the direction of the mean activation left to Adam | 0.72, 0.94, 0.81 | 0.0091 |
| A momentum of 0.98 | 0.88, 1.01, 0.94 | 0.0091 |
| Of 0.99 | 0.83, 0.95, 0.90 | 0.0091 |
| Of 0.995 | 0.81, 0.80, 0.83 | 0.0093 |
| Of 0.98, and scaled | 0.95, 1.04, 0.99 | 0.0089 |

A longer momentum holds more rare rows and costs no time, so we built it ("Lengthen Muon's momentum where it would lack a class"), and took it out again. In Weft it did little. These are means of three seeds.
The second label has two common classes beside the rare one, so nothing is thinned.

| Label | Option | After 100, 400, 800 and 1,600 steps | Loss after 800 |
|---|---|---|--:|
| Two classes, `'equal'` | Muon | not measured, 0.69, 0.70, 0.53 | 0.0088 |
| | A momentum of 0.98 | not measured, 0.78, 0.76, 0.55 | 0.0088 |
| | Adam at 0.003 | not measured, 0.84, 0.82, 0.72 | 0.0091 |
| Three classes | The defaults | 0.35, 0.70, 0.81 | 0.2266 |
| | A momentum of 0.98 | 0.00, 0.71, 0.84 | 0.2279 |
| | `'auto'`, which is Adam from the shares | 1.04, 0.88, 0.90 | 0.2310 |

Even Adam is too low from biases at 0, so Muon is only one of the causes. The long momentum also carries the first overshoot further. Scaling needs a sum over a matrix's nodes before each update, and was not built.
Adam from the shares is right, but as a default it would take Muon from every label with a long tail, and on [poker hands](recipe.md#every-other-trial-in-pytorch), which have one, that is a loss of 0.8 in place of 0.03. So [the bug stayed open](bugs/rare-class-is-too-low-where-none-is-thinned.md).
What we would try next is to draw a rare class more often even where no class has a majority, and to go on doing so at a falling rate.

## A third reader's labels

Someone who had written none of this made other labels, and trained on two nodes. Each row is one seed. **The falling rate and the counts are accepted. The rare class beside two common ones was confirmed as wrong.**

| Label and options | Measure | Before, or with the usual decay | With the falling rate |
|---|---|---|---|
| 0.4% of 200,000 rows, batches of 4,096 | Predicted over actual, after 100 and 300 steps | 0.96, 0.50 | 1.00, 1.00 |
| 0.15% of 300,000, the defaults | The same, after 400 and 1,000 | 0.88, 0.97 | 0.91, 0.95 |
| Created on 20,000 rows, which after 100 steps give way to 400,000 with three times the rate and the opposite slope | The same, after 200 and 500 | 0.95, 0.98 | 0.96, 0.97 |
| A thin slab in five numbers, without noise, batches of 4,096 | The loss on new rows, after 50, 150 and 400 | 0.038, 0.024, 0.051 | 0.045, 0.034, 0.027 |

So the price is that a sharp label is learned about a third as fast. After 400 steps that label got 0.69 of its positives, against 0.48 with the usual decay and 0.62 with `'equal'`.

- **Counts.** A model with 640 rare rows had 3 thinned batches and 250 equal ones, and was then cloned and thinned again. It got exactly the two batches that were left, and the same bits whether the equal ones were one job or three.
- **A class of 0.12% beside two common ones** got 0.56, 1.04 and 0.86 of its rate after 100, 400 and 1,000 steps, and with another seed 0.20, 1.24 and 0.46. With `'auto'` it got 1.17, 1.03 and 0.88, and 0.81, 1.19 and 0.63. So it swings both ways, and that option only narrows it.

## A slower pace for each rare class

We supposed that noise moves a rare class's logit at full speed, because Adam normalises its column of the last layer. So we started the last biases at the log shares, and multiplied that column's first values and its steps by the root of its rows in a batch over some number, which we call enough.
These are means of four to eight seeds in NumPy, in batches of 256 from 200,000 rows. The rare class has about 0.12%, beside two common ones. The last column is the loss on poker hands.

| Variant | A noisy label: predicted over actual after 100, 400, 800 and 1,600 steps | Poker after 400 and 1,600 |
|---|---|---|
| The defaults | 0.85, 0.97, 1.02, 1.00 | 0.31, 0.016 |
| The shares alone | 1.16, 0.89, 0.90, 0.88 | 0.13, 0.009 |
| And rare columns that start at 0 | 1.12, 0.90, 0.92, 0.88 | 0.13, 0.011 |
| A pace, with 16 rows enough | 0.89, 0.99, 1.03, 0.98 | 0.16, 0.036 |
| The same, as a factor in the forward pass | 0.89, 0.96, 0.99, 1.00 | 0.16, 0.036 |
| The same, without the root | 0.83, 0.95, 1.01, 1.01 | 0.19, 0.058 |
| With 4 enough | 0.93, 0.97, 1.02, 0.94 | 0.14, 0.028 |
| The same, from columns of the usual size | 1.04, 0.89, 0.97, 0.92 | 0.14, 0.024 |
| With 2 enough | 0.97, 0.93, 0.99, 0.93 | 0.13, 0.022 |
| The same, with last biases 5 times as fast | 1.04, 0.94, 0.98, 0.93 | 0.14, 0.023 |
| With 1 enough | 1.06, 0.91, 0.97, 0.91 | 0.13, 0.018 |

We built it with 4 ("Slow the last weights of rare classes that are not thinned"). That also gave `'equal'` Adam at the lower rate, if it had one common class. These are means of four seeds in Weft, and of two for poker.

| Label | Before, after 100, 200, 400, 800 and 1,600 steps | With the pace |
|---|---|---|
| Noisy | 0.77, 1.28, 1.06, 0.97, 0.81 | 0.92, 1.00, 1.00, 1.04, 0.99 |
| The common classes are certain | 0.51, 0.97, 0.65, 0.57, 0.50 | 0.39, 0.93, 0.81, 0.73, 0.66 |
| The rare class is nearly certain | 1.03, 0.88, 1.14, 0.96, 0.97 | 0.99, 1.39, 1.36, 1.02, 1.04 |
| Two classes, `'equal'` | 0.68, 0.79, 0.72, 0.82, 0.56 | 0.70, 0.64, 0.64, 0.83, 0.77 |
| The loss on poker hands | 0.97, 0.89, 0.31, 0.076, 0.022 | 0.94, 0.66, 0.15, 0.070, 0.031 |

So it cures one label of four and harms another, and we took it out again. Our mistake was to try it only on labels that NumPy's defaults got nearly right.
A class's probability depends on its logit less the log of the sum of all exponentials. Where the common classes are certain, that second term is large and noisy, and the rare column has no say in it.

## Calibrating the average

Nothing in training looks at what the averaged weights predict, so nothing holds their probabilities to the labels. This does:

1. The last biases start at the log shares.
2. Each batch also goes forward through the averaged weights, before they have learned from it. A running mean of their probabilities gives the newest batch a share of 20 over the iteration, from 1 down to 0.01.
3. A running mean of the labels starts at the shares, and gives the newest batch 0.001. So it follows a table that drifts.
4. Predictions add the log of the second mean over the first to the average's last biases. The live weights never see it.

These are means of eight seeds in NumPy, all with Muon at the usual rate.

| Label | The defaults, after 100, 200, 400, 800 and 1,600 steps | Calibrated | Last loss |
|---|---|---|---|
| Noisy | 0.85, 1.07, 0.97, 1.02, 1.00 | 1.01, 1.00, 0.95, 0.97, 1.01 | 0.5030, 0.5032 |
| The common classes are certain | 0.80, 0.92, 0.74, 0.69, 0.67 | 0.98, 0.98, 0.92, 0.97, 0.98 | 0.0271, 0.0269 |
| The rare class is nearly certain | 0.83, 0.83, 0.95, 1.07, 0.98 | 0.96, 1.03, 1.13, 1.02, 0.95 | 0.4961, 0.4963 |
| Two classes | 0.70, 0.70, 0.76, 0.85, 0.83 | 1.00, 0.94, 0.97, 0.99, 0.98 | 0.0090, 0.0085 |
| Poker's four rarest together | 1.07, 1.02, 0.77, 0.71, 0.78 | 1.00, 1.01, 0.95, 0.94, 0.91 | 0.0175, 0.0109 |

The shares bring the lower loss, and the calibration the rates: where the common classes are certain, the shares alone gave 0.86, 0.83, 0.61, 0.61 and 0.60. A share of 8 over the iteration, down to 1/300, lagged: 0.89 to 1.11.
On that label, rare biases ten times as fast changed nothing. A softmax among the common classes first, with the pace, gave 0.88 to 1.03, but would change what the weights mean.

The price is a second forward pass, up to a third more arithmetic, for models with such a class. We did not time it.

### As built

`Calibration` writes it, and the offset is part of the averaged biases, so scoring and exported files know nothing of it. The second pass has no dropout, and rows count by their weights and chances.
Three things were added by judgement, for tables that drift, and not measured apart. The labels' mean spans 150 rows of a class, the offset fades beyond 8 rows in a batch, and it stays within 2.

A new model gets it if it is not drawn by class, keeps an average, and has 10,000 rows, and one of its classes has under 4 rows in a batch and under a quarter of the average class's. All others keep their bits.
These are the labels and seeds of the pace's trial in Weft, on two nodes. An epoch is 781 steps.

| Label | Before, after 100, 200, 400, 800 and 1,600 steps | Calibrated | Last loss |
|---|---|---|---|
| Noisy | 0.77, 1.28, 1.06, 0.97, 0.81 | 1.03, 1.04, 1.03, 1.00, 1.01 | 0.5164, 0.5158 |
| The same with 0.5% | 1.01, 1.19, 0.96, 0.95, 0.86 | 1.01, 1.08, 1.03, 1.00, 0.91 | 0.5336, 0.5334 |
| The common classes are certain | 0.51, 0.97, 0.65, 0.57, 0.50 | 1.02, 0.96, 0.89, 0.91, 0.94 | 0.0282, 0.0270 |
| The rare class is nearly certain | 1.03, 0.88, 1.14, 0.96, 0.97 | 0.99, 1.10, 1.22, 0.98, 0.96 | 0.5075, 0.5082 |
| Two classes, `'equal'` | 0.68, 0.79, 0.72, 0.82, 0.56 | 0.99, 0.93, 0.97, 1.01, **0.52** | 0.0114, 0.0123 |
| Poker's four rarest together | 1.33, 1.16, 0.97, 0.74, 0.81 | 1.23, 1.28, 1.12, 1.03, 0.99 | 0.022, 0.014 |

It cannot help once the rare rows repeat and are learned by heart, which we take the 0.52 to be. So the switch to Adam, with its falling rate, stays for models that are drawn by class.
With one seed and 150 steps on 50,000 rows of the third label, the defaults gave 0.76, and embeddings, a series, weights, no hidden layer, a residual network, 8 bits and a change to unequal chances gave 0.83 to 1.08. A search, an export, an import and a promotion worked.
We first left out the provisional update, lest a batch wait for the one before it. That gave 0.39, so it is calibrated too.

### A second reader of the calibration

Someone who did not write it tried labels of their own on three nodes. The label with three classes that had given 0.20 to 1.24 now gave 0.97, 1.06, 1.06 and 1.01, 1.18, 0.94 after 100, 400 and 1,000 steps, with two seeds.
Two rare classes among five got 0.92 to 1.13 in fifteen of sixteen readings, and 0.70 in one. A rate that rose fourfold overnight was at 0.48, 0.80 and 1.13 after 60, 160 and 360 steps. Three layouts, and jobs cut at other steps, had the same bits.

**The bug was still there with over 64 classes,** which were left out because the program pools the smaller classes' shares. A pooled share now counts as one row: the labels' mean moves by at least 1 / (i + 1 / the class's rows in a batch).

| A class of 0.12% beside | Before, after 100, 400 and 1,000 steps | Now |
|---|---|---|
| 40 others | Not run | 1.11, 0.84, 0.81, as first built |
| 80 others | 0.02, 0.57, 0.29 | 1.09, 1.05, 0.93 |
| The same, on other rows | 0.01, 0.35, 0.40 | 0.85, 0.90, 1.10 |
| 200 others | 0.46, 0.58, 0.51 | **1.89**, 1.10, 0.89 |

With a long tail of 300 classes, nine in ten of the rare ones lay within 0.42 to 1.95 after 100 steps and 0.83 to 1.32 after 800. They now lie within 0.57 to 1.71 and 0.85 to 1.20, and the last loss is 2.840 for 2.852.
Most labels with a long tail now pay for the second pass.

**Two kinds of model could not be created,** since an expression reads at most 64 tables and each share is one: 63 or 64 classes with a rare one, and 65 or more that are drawn by class. The shares now lie in several tables if they are many.

### A third reader

With about 63 and 101 classes, widening and an export and import kept every predicted bit, and the class of 0.12% stayed at 0.71 to 1.02 of its rate through those and a refit. A model of 45dc9e81 with 81 classes stayed uncalibrated, and trained on to that release's fingerprint.
Classes that a refit brings start slowly. Thirty of them with 5.1% in all had under 0.05% after 50 steps, 5.4 and 8.0% after 250, and 5.0 and 5.6% after 500. We did not compare that with an uncalibrated model. ONNX files were written, but not run.

With a long tail of some 230 classes, an iteration has 304 operators where it had 88. These are ratios to an uncalibrated model, in turn, on one node of a very busy Emerald Rapids:

| Hidden layers | Time | Processor |
|---|---|---|
| Two of 128 | 1.58, 1.24, 1.62 | 1.43, 1.14, 1.30 |
| Two of 768 | 1.21, 0.85, 1.15 | 1.21, 0.89, 1.40 |

## What the calibration left out

We had measured neither small tables, nor models without an average, nor classes that become rare later. These ran on two nodes of a busy Emerald Rapids, with the defaults, six numbers and a category.
The rare class's log odds are linear in one number, a product of two others and the category. It stands beside one class, two noisy ones, or two that the inputs decide ("certain").

Each figure is the mean of four seeds, each with rows of its own: the mean probability on 20,000 new rows, over the class's share of the training rows. That share itself misses the true rate by about one over the root of its rows,
which is 16 to 23% for the small tables and 6% for the large ones. The oracle is scikit-learn's `MLPClassifier` with the same layers, rows and batch size, and plain Adam. It has no bins and no average.

| Rows and rate | Beside | Weft, after 100, 300 and 1,000 steps | The oracle |
|---|---|---|---|
| 9,500, 0.2% | One | 1.93, 1.07, 0.84 | 38, 4.82, 1.19 |
| | Noisy | 2.14, 1.25, 0.98 | 14, 2.84, 1.14 |
| | Certain | 1.21, 0.96, 1.16 | 13, 1.93, 1.06 |
| 8,000, 0.5% | One | 1.09, 0.99, 0.89 | 10, 1.79, 1.04 |
| | Noisy | 1.15, 1.08, 0.96 | 4.29, 1.37, 1.06 |
| | Certain | 0.77, 1.11, 1.02 | 4.14, 1.10, 1.16 |
| 2,000, 2% | One | 1.07, 0.96, 0.77 | 3.38, 1.17, 0.98 |
| | Noisy | 1.10, 1.01, 0.88 | 1.68, 1.10, 1.00 |
| | Certain | 1.04, 1.12, 0.87 | 1.60, 1.08, 1.09 |
| 500, 4% | One | 1.02, 0.79, 0.53 | 2.19, 1.07, 0.88 |
| | Noisy | 1.06, 0.88, 0.70 | 1.33, 1.07, 0.94 |
| | Certain | 1.13, 1.00, 0.71 | 1.25, 1.17, 1.02 |
| 100,000, 0.12% | 200 classes | 1.04, 1.07, 1.07 | 0.97, 1.14, 1.09 |
| 100,000, 0.3%, `learning_rate = 0.001` and so no average | One | 0.99, 0.99, 0.80 | 1.22, 1.28, 1.18 |
| | Certain | 0.71, 1.26, 0.93 | 0.87, 1.24, 1.16 |

- **Small tables need no calibration.** Weft reaches the rate sooner than the oracle, and so overfits sooner too: 1,000 steps are 128 and 512 epochs of the two smallest, and the loss on new rows is then 0.40 for 0.17 at worst.
  One epoch is 2 to 38 steps, after which Weft predicts 4 to 19 times the rate, and the oracle 10 to 144 times.
- **Beside 200 classes** the twelve readings lay within 0.91 to 1.26, and the oracle's within 0.77 to 1.34. The 1.89 did not come again.
- **No default is without an average.** Single readings then swing from 0.51 to 1.73, and the oracle's from 0.68 to 1.61. The 0.80 is overfitting, with a loss of 0.032 for 0.019, since a named rate has no decay.

**A class that became rare later was too low,** which is [a bug](bugs/rare-class-of-a-refit-was-too-low.md). These models trained for 300 steps, and then went on with 100,000 rows in which the class has 0.3%.

| Its earlier share | Beside | As it was, after 100, 300 and 1,000 steps | The oracle | With a refit that calibrates |
|---|---|---|---|---|
| None, so it takes a refit | Noisy | 0.24, 0.67, 0.87 | 1.11, 1.06, 1.02 | 1.11, 1.11, 0.98 |
| | Certain | 0.37, 0.67, 0.75 | 1.10, 1.17, 0.99 | 1.12, 1.00, 1.03 |
| 10% | One | 1.16, 0.97, 0.91 | 0.95, 0.95, 1.00 | 0.70, 1.00, 0.99 |
| | Certain | 0.97, 0.96, 0.84 | 1.07, 1.02, 1.04 | 0.71, 1.00, 1.00 |
| 40% | One | 1.02, 0.88, 0.81 | 0.84, 1.05, 1.01 | 0.37, 0.94, 0.91 |

So a refit now calibrates a model that has a rare class, if it gains a class or had no rare one before. A refit that finds nothing new leaves the program alone, and a model that is drawn by class stays so.
The price shows in the last three rows: while the predictions are still falling, their running mean lags, and the offset overshoots.

An older model gains more, since its average spans a tenth of its life. These were refitted after 3,000 steps:

| Its earlier share | Beside | As it was | Calibrated |
|---|---|---|---|
| None | Noisy | 0.19, 0.25, 0.57 | 1.07, 1.16, 1.08 |
| | Certain | 0.18, 0.21, 0.41 | 1.05, 1.11, 1.06 |
| 40% | One | 39, 5.18, 0.90 | 34, 2.14, 0.86 |

The last row is that span itself: after so sudden a fall, a short job's average still holds mostly the old weights.

Without a refit, a class that has become rare still gets 9 to 19% too little. The oracle's single readings scatter as far, from 0.81 to 1.26, and the losses differ by 2% at most.
Calibrating every classifier in case that happens would cost all of them a second pass. And a job cannot change the program, since it learns the counts only from its scan.

## Thirty nights again

The first thirty nights were older than the recipe for few rare rows. These are two seeds of 40 batches of 256 a night, on a million rows that gain 30,000, with a label of 0.56%. The least possible loss is 0.03166.

| Option | Predicted over actual: mean, and range | Loss after 1, 5, 10, 20 and 30 nights |
|---|---|---|
| The defaults | 0.94, 0.79 to 1.04 | 0.0322, 0.0324, 0.0326, 0.0327, 0.0327 |
| `'equal'`, which is calibrated | 1.00, 0.84 to 1.30 | 0.0332, 0.0330, 0.0329, 0.0327, 0.0325 |

Every night was published. The defaults lead for twenty nights, but their first nights were their best, and they are 6% too low on average. Calibrating them too would probably mend that, and was not tried.

## A network of desk's size

This is one seed of eleven hidden layers of 2,048, in batches of 4,096, on 20 million rows with a label of 0.55%. It got Muon and `'int8'`, and was thinned for 108 steps.
Each cell has predicted over actual positives and the expected loss, on 8,000 new rows. The least possible loss is 0.0315, and a constant's is 0.0344.

| Option | 25 steps | 50 | 100 | 200 | 300 | 431 |
|---|---|---|---|---|---|---|
| By class | 0.98, 0.0318 | 1.01, 0.0317 | 0.99, 0.0318 | 1.01, 0.0320 | **1.30**, 0.0322 | **1.88**, 0.0334 |
| `'equal'` | 0.01, 0.0535 | 1.22, 0.0325 | 1.24, 0.0324 | 1.61, 0.0329 | 1.74, 0.0334 | Not run |

After 25 steps, drawing by class had a loss that `'equal'` never reached. But both went wrong with equal chances, which is [a bug of the 8 bits](bugs/eight-bits-predict-a-rare-label-too-high.md).
We first suspected the average of so deep a network, and then took it apart, with one seed on 4 million rows, or 1.5 million for the last two:

| Network and label | After 100, 200, 300 and 400 steps |
|---|---|
| Eleven of 256, float32 | 0.97, 0.95, 0.99, 0.97 |
| The same in 8 bits | 1.15, 1.17, 1.33, 1.30, and 1.05 after 600 |
| In 8 bits, without an average | 1.12, 1.15, 1.01, 1.05 |
| Two of 512, in 8 bits | 1.11, 1.06, 1.05, 1.02 |
| Eleven of 256, in 8 bits, 2% | 1.07, 1.08, 1.08, 1.15 |
| The same, 5% | 1.01, 1.02, 1.03, 1.03 |

Altered to float32 at step 431, the large model gave 2.00 after 50 more steps, and 1.49 after 100. We did not train it further, nor in float32 from the start.
Eleven layers of 1,024 on the same rows did run both ways. After 200, 300, 400 and 500 steps, 8 bits gave 1.04, 1.35, 1.88 and 2.18. Float32 gave 0.97, 0.95, 0.95, and was stopped there.

At first, a label whose commonest class has over 95% therefore stopped getting 8 bits unasked, which halved its speed. These would keep the speed, and [a form of the first](dither.md) has replaced that rule:

- Round the errors of the weights' gradient at random, by a hash of their position. That has no bias, but changes the kernels.
- Put a batch's rare rows next to each other, so that only one segment in sixteen has any.
- Never let the rare rows fall under a twentieth of a batch. They would then repeat more.

**A second person** refitted seven models of 45dc9e81 and one that is drawn by class to a new class of 0.3%. After 150 steps those with an average predicted 0.9 to 1.4 of its weighted rate, and one with a named rate and so no average 0.38.
Earlier versions kept their bits through restores in both directions, `ALTER`, widening and a search. Clones and a promotion trained on, and an export that was imported predicted the same bits.

## What is left

- With one rare row in a batch or fewer, probabilities are still 3 to 5% too low on average.
- The recipe is chosen at `CREATE MODEL`. A label that grows rarer later and is not refitted, or a search's trial with Muon, a higher rate or a smaller batch, can be too low again.
- The switch to Adam also hits a table so large that its batches are thinned for ever, where Muon would be sound.
- No label with over 300 classes was tried.
- A model that is altered to `'auto'` has no shares for its biases, which matters only to a search. If an older release fitted it, its first job on each gateway scans twice.
- The counts are in a version's record, but no table shows them.
