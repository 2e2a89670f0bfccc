# ALL and ANY of arrays over an UNNEST of the row's own column were refused

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** the script `answers/subqueries.sql`

**How it showed.** `v >= ALL (SELECT w FROM UNNEST(others) o(w))`, where `v` is an array, had worked, and failed as unsupported after the fix for [IN over several columns](in-over-several-columns-ignored-nulls.md). Both were seen by hand.

**Cause.** That fix could only turn a subquery into a join, for which its correlation must lie in its filters.

**Fix.** Any other subquery is aggregated beside each row, which Trino can plan over an `UNNEST`. So `IN` and `NOT IN` of rows and arrays work there now too.

**Cost.** None.

**Second look.** `ALL` and `IN` were run over an empty list, a NULL list and a list with a NULL, and for a NULL array. All were right.
