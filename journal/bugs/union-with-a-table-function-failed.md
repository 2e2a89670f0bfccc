# A `UNION ALL` of a table and a table function failed

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Z11)
- **Reproduction:** Z11
- **Test:** `answers/unions.sql`

**How it showed.** Under a write, a join or a model it failed with "table scans that are within one stage should read from same catalog". That error also failed `SamplingTest` in two full runs.

**Cause.** `AddExchanges` leaves a union's branches in one stage if their scans are of one catalog. The scheduler also counts table functions. Why that test's plan varied was not traced.

**Fix.** The planner counts a function without input as a source.

**Cost.** Such a union gets an exchange.
