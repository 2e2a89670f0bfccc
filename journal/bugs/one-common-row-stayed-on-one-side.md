# A holdout took all copies of one common row, or none, if most other rows differed

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Reproduction:** none; it is a cousin of F3
- **Test:** `RepetitionTest`

**How it showed.** By reading, and in a test of the estimate alone. Beside 40,000 rows that all differ, 30 copies of one more were not [numbered](holdout-took-all-copies-of-a-row.md). They could be all the late shipments of a small carrier.

**Cause.** Only the average number of a row's copies was looked at, and only in a source that is worth under a million different rows.

**Fix.** `Repetition` has 16 times the counters, and also notices one that stands out, in a source of any size. Among n single rows that takes about 6 + √n / 20 copies: 15 among 40,000, and 50 among a million. Fewer copies than that still stay together.
To number those too would put a `GROUP BY` into every scan of every source.

**Cost.** More sources pay for that `GROUP BY`, among them very large ones without an `id` that have one common row.

**Second look.** Read: a row with fewer copies is on one side by the hash of its values, as was always documented, with the same chance as any other row. Run on 600 MB of vectors, one common row [failed the job](numbering-copies-of-large-vectors-runs-out-of-memory.md), which is open.
