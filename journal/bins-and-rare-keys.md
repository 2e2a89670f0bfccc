# Bins, crosses and rare keys

## The problem

On the README's flights the default model had an AUC of 0.65, LightGBM's defaults 0.69, and tuned LightGBM 0.75. It lost on Adult and on diamonds too. A number was one input, and a
network learns a jagged function of one input very slowly: a flight's distance nearly names its route. And text of many values, which is embedded by default, was memorised from the second pass on.

The trials below are in PyTorch, with one seed each: two layers of 128, Adam at 0.003, batches of 256, and averaged weights. Flights had one pass, and the others stopped at their best check on a tenth of the rows.
*Linear* is a generated sum of five of ten normal columns, with noise, in 8,000 rows, and *product* has a product and a distance of such columns.

## Bins

The *height* is what a number's two bins add up to. Under Adam it acts as the bins' own rate and initial scale, and it needs nothing of the program.

| Bins, height | Flights, AUC | Adult, AUC | Credit, AUC | Diamonds, RMSE | Concrete, RMSE | Linear, RMSE | Product, RMSE |
|---|--:|--:|--:|--:|--:|--:|--:|
| Rows | 2.5 million | 26,000 | 3,600 | 43,000 | 820 | 8,000 | 8,000 |
| LightGBM's defaults | 0.694 | 0.930 | 0.834 | 0.0917 | 4.31 | 0.536 | 0.363 |
| None | | 0.915 | 0.861 | 0.1043 | 5.20 | 0.527 | 0.316 |
| 8, 1 | | 0.917 | 0.850 | 0.0908 | 4.50 | 0.530 | 0.280 |
| 48 (flights: 64), 1 | 0.724 | 0.924 | 0.843 | 0.0907 | 4.18 | 0.541 | 0.336 |
| The same, with the bins' weights from zero | | 0.924 | 0.846 | 0.0887 | 4.10 | 0.535 | 0.299 |
| The same, with initial weights sized by the inputs that are not zero | 0.717 | 0.920 | 0.838 | 0.0960 | 4.88 | 0.570 | 0.452 |
| 48 (flights: 64), 0.3 | 0.713 | 0.924 | 0.856 | 0.0885 | 3.92 | 0.524 | 0.284 |
| 16, 0.3 | | 0.920 | 0.862 | 0.0894 | 3.72 | 0.521 | 0.254 |
| 128, 0.2 | | 0.927 | 0.857 | 0.0909 | 3.93 | 0.519 | 0.313 |
| 128, 0.15, and beside them 8, 0.3 | | 0.927 | 0.857 | 0.0893 | 3.62 | 0.519 | 0.283 |
| 256, 1.6 | 0.729 | | | | | | |
| 512, 1.6 | 0.734 | | | | | | |

We had expected one number of bins at a height of 1 to do, and that sparse inputs would want larger initial weights. Both were wrong: the first made credit, linear and product worse than no bins, and the second harmed
every table. With 256 bins and a rate of 0.001, one hidden layer reached 0.721 on flights and two 0.728, so the default network has two.

So both figures follow the count n of a column's values. The height is √n / 1,000, between 0.1 and 2. There is a knot for every 512 values, and at least eight. A column with at most √n different values gets a knot at each that is not
scarce, which we added for columns such as Adult's capital gains. A value that many rows share takes one knot only. Two sets of bins gained a little, for five inputs a number in place of three, and were left out. Weights from zero gained
less than a low height, and the program would have to know which inputs are bins.

Every bin is a row of the first layer, which each step updates in full. So all columns share 2,048 knots, and a table of over 682 numbers has none. A spooled number takes eight bytes in place of four, and the planner takes the sparse product
where at most a tenth of the inputs are not zero. Linear models and programs of one's own get no bins unless they ask, since their weights are read by position. The benchmarks of speed ask for none, as their peers have none.

### Quantiles in one scan, in any order

| Option | Against it |
|---|---|
| A t-digest or a KLL sketch | Depends on the order of the rows |
| A sample of rows by hash | Copies of a row crowd it, and it needs every column hashed |
| A second scan | Doubles `CREATE MODEL` |
| **Exact counts by a double's leading bits, of which one more is dropped whenever the buckets are too many** | A narrow cluster far from the column's other values becomes one bucket |

Only the last was built. The bits that remain depend on the set of values alone. A bucket keeps its least value, so every knot is a value of the source, or a bound.

## Rare keys

*Zipf* is 80,000 generated rows whose keys, drawn from 50,000, have true effects. *Tails* is `nycflights13` with its tail numbers, which have some 65 rows each and tell next to nothing. The figures are AUCs after one, five and ten passes, with one hidden layer.

| | Zipf | Tails |
|---|---|---|
| No remedy | 0.756, 0.704, 0.696 | 0.656, 0.639, 0.622 |
| Without the column | 0.723, 0.724, 0.723 | 0.656, 0.659, 0.661 |
| A tenth of the rate for vectors | 0.753, 0.727, 0.710 | 0.657, 0.651, 0.646 |
| Adam's epsilon at 0.01 for vectors | 0.750, 0.743, 0.725 | 0.657, 0.654, 0.650 |
| Shrinking a vector by 1% when it is met | 0.755, 0.698, 0.695 | 0.657, 0.650, 0.645 |
| Shrinking all vectors by 0.3% a step | 0.755, 0.729, 0.711 | 0.657, 0.660, 0.660 |
| Feeding a key of n rows with the chance n / (n + 20) | 0.753, 0.752, 0.751 | 0.656, 0.644, 0.629 |
| **With the chance n² / (n² + 64), from the second pass** | 0.756, 0.750, 0.749 | Hides under 2% of a usual key |

We chose the last, since it leaves the first pass, and so a large table's night, as it was, and hardly touches keys of dozens of rows. A larger epsilon slows that first pass. Counts from `CREATE MODEL` would go stale, and would make the
encoding large. So the reader counts the keys of the segment that it holds, which is the whole source up to two million narrow rows. Beyond that it multiplies by the segments, which overcounts the rarest keys, and so hides less.

Two things are left. Keys like the tail numbers still overfit in many passes. Only shrinking all vectors cured that, which needs each key's last iteration stored, and a horizon in passes that a program does not know. And a pass is counted
by position, so a source whose rows are all new each night has its rare keys hidden too. `rare_key_rows = 0` is for that.

## Crosses

Joining texts in `TRANSFORM` gives the same model, but an export leaves that out, and ONNX cannot hash text. So a cross's id is a polynomial, modulo 2⁶⁴, of what the graph has anyway: a category's position, a key's id, a whole number.
A cross is hidden wherever one of its columns is, since an unseen value always makes an unseen combination.
On flights, the cross of both airports and the hour raised the AUC from 0.735 to 0.755, with one seed.

## In Weft

These are means of three seeds from `weft bench trees`, on a shared Zen 5 EPYC. Flights had a label, no other option and one pass, and were tested on June. The others had `holdout = 0.1, patience = 3`, and were tested on a random fifth.

| Table (R package) | Rows | | Weft | LightGBM | |
|---|--:|---|--:|--:|---|
| flights | 2.5M | AUC | 0.7349 | 0.6935 | Weft |
| Adult (arules) | 26k | AUC | 0.9259 | 0.9296 | level |
| diamonds (ggplot2), log price | 43k | RMSE | 0.0916 | 0.0917 | level |
| credit_data (modeldata) | 3.6k | AUC | 0.8575 | 0.8341 | Weft |
| concrete (modeldata) | 820 | RMSE | 4.191 | 4.307 | level |
| not tuned to: spam (kernlab) | 3.7k | AUC | 0.9834 | 0.9856 | level |
| not tuned to: lending_club (modeldata) | 7.9k | AUC | 0.7149 | 0.6482 | Weft |
| not tuned to: hotel_rates (modeldata) | 12k | RMSE | 14.77 | 14.13 | level |
| not tuned to: mlc_churn (modeldata) | 4k | AUC | 0.9118 | 0.9270 | trees |
| not tuned to: deliveries (modeldata) | 8k | RMSE | 2.068 | 2.016 | level |
| not tuned to: ames (modeldata), log price | 2.3k | RMSE | 0.1317 | 0.1217 | trees |

At first every source had two layers. But without a holdout, thirty passes then overfitted small tables, which the old defaults did not. We blamed the bins, wrongly:

| After thirty passes, one seed | Credit, AUC | Linear, RMSE |
|---|--:|--:|
| One layer, no bins, Adam at 0.001 | 0.862 | 0.524 |
| Two layers, no bins | 0.813 | 0.627 |
| Two layers | 0.823 | 0.632 |
| **One layer, as under 10,000 rows** | 0.852 | 0.526 |

We tried no other threshold. That change also took deliveries from 2.217 to 2.068. In five passes over Zipf, hiding rare keys gave 0.751 against 0.711.

A search of two minutes, with one seed, on a machine so overloaded that it had perhaps two cores:

| Table | Weft | Tuned LightGBM | |
|---|--:|--:|---|
| Flights, AUC | 0.743 | 0.747, in an earlier run with 300 trees of 255 leaves | level |
| Adult, AUC | 0.9272 | 0.9277 | level |
| Diamonds, RMSE | 0.0918 | 0.0860 | trees |
| Hotels, RMSE | 14.53 | 12.83 | trees |
