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

`ModelChanges.redefine` commits a definition and a version together. A new query, or another model's version under this name, can use it as widening does. They will
also have to add to the provenance, date the new inputs for the rules of access, and cope with held-out rows that lack a column.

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
