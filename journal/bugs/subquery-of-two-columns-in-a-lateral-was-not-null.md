# In a `LATERAL`, a subquery of two columns without a match was not NULL

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Test:** the script `answers/rules.sql`

**How it showed.** `LATERAL (SELECT (SELECT z, s FROM c WHERE c.id = a.id) r)` gave a row of two NULLs for an `a` without a match, so `r IS NULL` was false. Outside a `LATERAL` it is NULL, and bcc05fe3 gave NULL in both places.

**Cause.** [The mend for a `LATERAL`](lateral-lost-what-stood-around-a-scalar-subquery.md) computes all that stands around a subquery after the padding, except for the row of a correlated one. It told those by the columns of the nearest query, which in a `LATERAL` without `FROM` has none.

**Fix.** A subquery is correlated if it uses any column that it does not make itself. Before the fix, the same statement was wrong on a cluster.

**Cost.** None.
