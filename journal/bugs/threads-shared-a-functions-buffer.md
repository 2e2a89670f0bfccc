# Threads shared a function's buffer, and a join lost rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.aJoinOnBucketsOfDecimalsKeepsItsRows`, and the script `answers/groups`. Without the cures they fail only if threads meet

**How it showed.** A join on an Iceberg table's buckets of a decimal gave 1,199,596 rows of 1,200,000. A `reduce_agg` whose lambda calls `array_distinct` failed inside.

**Cause.** All of a task's threads used one hasher, and one instance of each lambda.

**Fix.** Such buckets are not used to deal rows out, and each thread has its own lambdas.
