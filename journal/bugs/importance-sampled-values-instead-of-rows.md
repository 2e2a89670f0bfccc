# `feature_importance` sampled different values instead of rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F5, which holds now
- **Test:** `RowSampleTest`, `feed/repeated-rows.sql`

**How it showed.** A row that was nine tenths of the input was left out, and the only column that mattered got an importance of -0.001.

**Cause.** The sample was the 4,096 lowest hashes of different rows.

**Fix.** `RowSample` adds rows with a chance in proportion to their copies, counted in a sketch that does not depend on order, and weighs every row by its chance. Where hundreds of fairly common rows lie among very many single ones, their share is right on average, and off by several percent. The loss now counts `sample_weight`, as that of `evaluate` does. `RowSampleTest` fails if only the lowest hashes are taken.

**Cost.** Samples differ from those of earlier releases. A model with a `sample_weight` needs that column in the input. A partial result has up to 65,536 more counters.

**Second look.** The argument that order does not show was followed through merging and pruning. 300,000 rows, a third of them common, gave the same bits in four orders.
