# Searching

Twelve trials took a loop in the client, and each fitted an encoding, sampled the source and drew held-out rows by itself. The seed chose those rows too, so five seeds
gave losses from 0.303 to 0.323, where one test set gave 0.303 to 0.307.

## What a trial is

| Option | Verdict |
|---|---|
| One program that holds all trials | They could not differ in batch size, one that diverged would fail all, and dropping one would change the program. Not built |
| Real models with reserved names | Every listing, right and backup would have to hide them. Not built |
| **Ordinary jobs, on models that have no record** | Versions are kept by a model's id, and jobs carry their model with them. So commits, recovery and bits are those of any job, and no statement can name a trial |

The search is itself a job, which computes nothing. So waiting, stopping, quotas, and the refusal to alter a busy model needed no code, and its result is judged by the code that judges every other.

## Rounds

Successive halving keeps a third after each round. Asynchronous halving would keep the nodes busier, but its outcome depends on who finishes first, and so on faults. With a budget of rows ours does not:
with the leading gateway killed in the second round, all twelve rows of `system.trials` equalled those of a quiet run.

A budget of time compares trials at equal time, which is what a night cares about, but it is as noisy as the machine. With rounds of 3 s at a load of 70 on 32 cores, two small networks got 16 and 238 iterations.
Short rounds also favour narrow networks and high rates.

A small table is overfitted within seconds. So a trial is checked after each pass, counts by its best check, and ends when six have not improved. The time that this frees goes to further trials.

## One scan

A spool holds positions in one endless order, and only its index knows the batch size. So each further size costs one small manifest. The search samples for all rounds before it starts a trial,
since a job's scan is cancelled when its round ends. Trials on one node share the segments that it has fetched and sorted, but not their order, of which a segment keeps only two passes.

Left to the planner, every small trial would choose the same nodes. So a trial is first offered only its share of them.

One job and a search of twelve, in turn, each for a tenth of a pass over three million flights. Four nodes shared eight cores of a Zen 5 EPYC at a load of 50 to 70. Each made one spool of 5.1 MB and one draw.

| Seconds | One job | Twelve trials |
|---|---|---|
| Sampling | 13.5, 9.8, 9.3, 7.8 | 10.7, 10.9, 10.6, 7.5 |
| Drawing held-out rows, which a search does beside its sampling | 5.4, 3.8, 3.8, 4.0 | 6.4, 6.3, 6.7, 4.5 |
| The whole statement; the first met cold nodes | 34.6, 19.1, 17.8, 17.2 | 30.2, 26.5, 23.3, 18.7 |

The trials together decode three times the rows of one job from the spool. That was not timed apart. On a table of 3,549 rows, all 48 trials were done after 24 s. Several were twins,
since Muon is Adam on one hidden layer, so the optimizer of such a model is not varied.

## When the search loses

At first the best trial was committed with its options, and judged afterwards. On a published model with a loss of 0.441, a search of eight iterations left 0.637. That was withheld, but scoring without a tag was then refused, and the next job
went on from the trial, to 0.626. Within `publish_margin` the worse trial would even have been published.

| Option | Verdict |
|---|---|
| Commit nothing | Hours of a trial that lost narrowly would be gone, though its owner may want it for being smaller. Not built |
| Restore in a second record | A fault or a backup between the two would keep the trial. Not built |
| **Judge first, and commit the trial and the old weights after it in the record that ends the search** | The trial gets no margin, since it has learned nothing from the versions that it would replace |

`STOP TRAINING` just after a worker was killed failed the search and deleted every trial, because adopting one asked for two holders that were up. A stop then took the trial as it was committed, which [broke the promise of two copies](bugs/stopped-search-committed-one-copy.md).
A leader whose best version is lost trains up to it again, if the budget is in rows. With an interval the search fails, and leaves the model as it was.

Trials and widened models kept `'float32'` where a new model got `'int8'`. Guessing from the old width would have overruled someone who had asked for `'float32'`, so the definition records whether anyone did.
