# Definitions by version, and widening

A model had one definition, and every version was scored by it. That was already slightly wrong: altering the rate changed what old
versions of a hand-written `PREDICT` gave. A precision that reaches scoring, widening and a search each need more.

## Where a version's definition lives

| Option | Verdict |
|---|---|
| In each version's record or manifest | A program of kilobytes for each of up to 10,000 versions, or a read of the store before a query can be analysed |
| A new kind of record, written when the definition changes | Needs no migration, but holds a second copy of what the next row has, with rules of its own for dropping it |
| **The job's recipe** | It already held the model as it was, once for a job, went with the job's last kept version, and followed content into restores and clones |

So the model's record says only how it trains next, and `Versions.definedFor` gives a version's definition. A recipe now keeps its encoding alive, and a
migration adds that to old ones. Where an old version's prediction depended on a rate that was altered later, the migration gives its recipe the
later definition, since that is what it last predicted with. Its row in `versions` then shows the later rate.

Going back had to choose between the model's options and the version's. Always taking the version's would undo a rate that the user had just lowered. So
the model keeps its own if the version's state suits them, and otherwise takes all but its rules for checking, keeping and publishing (`Model.goingOnFrom`).

`ModelChanges.redefine` commits a definition and a version together, for widening, refitting and promoting alike.

## Widening

A product is one chain of multiply-adds, so terms that are zero at its end change no bit. New units therefore read random weights and are read by zeros. Copying units and
halving their outgoing weights, as in Net2Net, rounds differently, and was not built. Normalised layers do need copies, since anything else moves the mean and the variance. Padding with zeros
can be made up for under RMS, but leaves ReLUs at 0, where they have no slope.

A second copy that is read by zeros parts from its original at once. A third would remain the second's twin for ever, so the new copies are read by small random weights that sum to zero.

Adam's correction for its start has long worn off when a model is widened. With second moments of zero, a new weight's first step would be 0.1 / sqrt(0.001) = 3.2 times the rate. So those repeat the old
matrix's. First moments and pending changes start at zero, and the average is widened exactly as the live weights are. Keyed tables are shared as they are.

It is a statement and not a job: nothing is changed until its one commit, and sending it again does no harm. Nodes write files of 128 MB, 16 MB at a time.
Seven layers went from 300 to 4,000 units (7 MB to 1.16 GB of state) in 6.1 s on four nodes of one busy Zen 5 EPYC, and in 5.4 s with a worker killed on the way. Both
had one fingerprint, and the predictions kept their bits.

Two layers went from 100 to 800 units after 300 iterations on flights. With the default optimizer the held-out loss went on falling, from 0.4725 to 0.4716 in 50 iterations. With plain Adam, whose rate ignores the width,
it rose from 0.4768 to 0.4802 before it fell to 0.4749. In 8 bits, new units share a segment's scale with old ones, and probabilities moved by up to 0.004.

## Refitting

In a week of use, a new carrier with a sixth of the rows stayed `(other)` for good, and no column could be added. The choices below were reasoned out and not measured against each other.

The first layer is linear in its inputs. So if each new input is written as what was fed in its place, its weights are the same sum of old weights. One rule then covers all cases, and
also the average, the momentum and the pending changes. Second moments copy an old row's, as in widening.

| What is new | Its weights | Why not otherwise |
|---|---|---|
| A column | Zeros, after all old inputs, so that no bit changes | |
| A category or a term | A copy of those of `(other)` | Zeros, which the review proposed, change the prediction for exactly the rows that the refit is for |
| A flag for NULL | Those of the mean's two bins | A flagged NULL is in no bin, and an unflagged one was in two |
| An embedded column or a cross | Random, since its vectors are zero | With both at zero, neither gets a gradient |
| A class | The first class's, with a bias lower by ln 1000 | A fixed bias means nothing, since all old logits may be far below it |
| Nothing: a column goes | Its mean's or `(other)`'s weights are added to the bias | Just leaving them out feeds a category in which no input is 1, which training never saw |

Means, bounds and knots stay. New ones could be made up for only within the old bounds, and not at all for knots that move. A column under a new name is fitted afresh.

**What clients hold on to** decided the rest, more than the weights did.

- Views take `probabilities[2]`. A class in its sorted place would change what that means with no error, so new classes come last, and a promotion puts the other model's classes in the name's order.
- A view has the type of `prediction`, so the label's type stays while it holds all classes. A longer class still broke every view, so a view now takes a text label without its length.
  Dropping the length from `predict` itself would have made the stored views stale at once. Those, and a label of whole numbers that outgrows its type, still need the view replaced.
- A view may list its columns. Refusing the change would protect stored views but no application, and an error would stop both at the moment of publishing. So a column that a change brings is NULL where an input lacks it.
  A misspelt name then changed predictions without a word, so each such statement gets a warning that names the column. The short path keeps it with its plan, so old clients stay fast.
  No rule can refuse the misspelt name and still score every input that was valid before. `predict` passes unknown columns through, so `SELECT x, dok FROM t` is valid before a refit brings `dock`. An old client may send
  exactly the statement, over the same table, that a new client sends by mistake. Whatever looks at the statement, the tables and the model must give both one answer, be it by distance of names, by types or by unused columns. [That answer is now a refusal.](inputs-that-change.md#a-column-that-the-input-lacks)

**A cross** hashed a category's position, and new values move those of `(other)` and NULL. They now keep their codes. The vectors of `(other)` cannot be copied for a new value, since a key does not show its parts. So that refit is not published. Nor is one that gives
terms to a bag which ignored unknown ones, since a bag of only those was flagged as empty.

**Held-out rows without an id** were hashed by all columns, so one more would have moved nearly all of them. They are now hashed by the columns that did so before. But rows that are alike in those then share a side, which
holds out values and not rows. Numbering them by the new columns would move rows whenever one is appended. So if over 5% of the rows repeat, or one of those columns goes, the split is made anew, and the answer says so.

The judge may now have to score a version on rows that were drawn under another definition. A feature that they lack is NULL, and a class that the version lacks has no probability.

Widening had its own code for writing files. All three statements now share it, and write only the matrices that change, which for a refit are the first layer and perhaps the last.
