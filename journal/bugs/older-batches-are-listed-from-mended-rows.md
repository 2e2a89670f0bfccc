# `training_batch` listed other rows than an older release trained on, if a mended fault of the SQL engine had changed them

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UpgradeTest.oldFoldersOpenAndTheirJobEndsAtItsLastCommit`

**How it showed.** By reading, and in a test of the check alone. `k IN (1, 2, NULL)` was true where `k` is NULL, so the older release had more rows, and other batches.

**Cause.** A batch is not stored, but drawn again by running the query. The check listed what it refused, and that was only the functions whose last bit changed.

**Fix.** The check now lists what it allows. `PlainPlans` reads the query's plan, with its views and types, and knows those that none of [the faults](../../sql/trino/README.md#mended-faults) can have touched. Any other iteration of an older release is refused with a message.
So is one among whose repeated rows [some share a hash](vectors-that-shared-a-hash-were-merged.md). `UpgradeTest` still gets the old batches of a plain query.
Nine models were trained by ad0d0f4c and opened by this build. Before the fix, two with such a list, one of them in a view, listed other batches. Now those two, one with `ln` and a join are refused, and five plain ones list the same batches.

**Cost.** An older iteration of a model on a join, a group or a list is refused, although its rows were nearly always the same.

**Second look.** `PlainPlans` was read against every mended fault, and fifteen conditions were trained by ad0d0f4c and listed by this build. [Equalities with a NULL](equalities-with-a-null-passed-for-plain.md) got through, and are mended; the refusal of rows that share a hash now has a test, which fails without it.

**Since.** This check is gone, with its tests. Equal bits are now promised [only within a release](../equal-bits-within-a-release.md).
