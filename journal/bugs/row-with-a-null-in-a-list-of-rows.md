# A row that held a NULL got the wrong answer from a list of rows, and DELETE removed rows that it did not name

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** a search of the engine for wrong answers
- **Reproduction:** none
- **Test:** the script `answers/lists.sql`

**How it showed.** `(1, NULL) NOT IN ((1, 2), (x, 7))` was true where it is unknown, and `(8, NULL) IN ((1, 2), (7, 7))` was unknown where it is false. It was found by reading the code that compiles lists, and seen by hand before the fix.

**Cause.** The compiled code looks a value up among the constants by its hash, and then guesses for a value that holds a NULL.

**Fix.** Such a value is compared with each item. The constants go into an array for `contains`, which now answers NULL where it used to fail, so that long lists still compile. The cure is listed in [the mended faults](../../sql/trino/README.md#mended-faults).

**Cost.** Each row that holds a NULL is compared with the whole list. `contains` over rows or arrays with NULLs gives an answer instead of an error.

**Second look.** Lists of 3,000 rows, of maps, and of rows with NaN were run, also in a lambda, in `TRANSFORM` and over 300,000 rows on three nodes. All were right.
