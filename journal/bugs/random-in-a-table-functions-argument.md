# A source could call random() in the argument of a table function

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** A model over `TABLE(sequence(1, random(1000) + 1000))` was accepted, and three runs had three fingerprints.

**Cause.** Trino computes such an argument in an analysis of its own, and keeps only the value. So neither the description of the query nor its plan showed the call.

**Fix.** `QueryDescriber` analyses the arguments of every table function too, also inside views. A first try mended the computing itself, and missed views, whose session lacks the query's properties.

**Cost.** An existing model with such a source is refused. A client's own query under `repeatable_results` is not.

**Second look.** Calls of random(), uuid() and shuffle() in an argument were refused, also in a subquery, a WITH clause and under exclude_columns, while named arguments, casts, dates and JSON functions still trained. With now() in the argument, also in a view, four listings of a batch agreed. A lambda in an argument fails with an internal error in any query, as it did before the fix.
