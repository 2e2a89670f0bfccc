# Copies of a row could change sides of a holdout when other rows began or ceased to repeat

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none; it came with [the numbering of copies](holdout-took-all-copies-of-a-row.md), and was in no release
- **Test:** `CourseOfTrainingTest.copiesKeepTheirSidesWhenAnotherRowBeginsToRepeat`

**How it showed.** Fifty rows had four copies each. After 100 copies of another row were inserted, the held-out loss of those fifty went from 754.0 to 713.8, with a model that had not moved. A row's side was promised never to change.

**Cause.** [Each job decided](holdout-keeps-copies-together-that-come-later.md) by an estimate whether copies were numbered. A row's first copy kept its side, and the others followed it in one job and had sides of their own in the next.

**Fix.** Every model that is made now numbers all copies, so a copy's side follows from its values and its number alone. The estimate is gone. [What that takes](numbering-copies-of-large-vectors-runs-out-of-memory.md) depends on the other rows, but the result does not.

**Cost.** Each job with a holdout counts the hashes of its rows, in place of the scan for the estimate. The encoding's `copies` has lost its third value, which no release stored.

**Second look.** Read: a row in a bucket with a repeated one is numbered 0, which gives it the hash that it has without a number, so no side depends on another row. The runs are in [the file on the numbering](numbering-copies-of-large-vectors-runs-out-of-memory.md).
