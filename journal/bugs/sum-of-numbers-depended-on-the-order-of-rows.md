# A source's sum of the type NUMBER depended on the order of its rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** The sum of 1e300, 1 and -1e300 was 0 or 1, and two tables with the same rows trained to different fingerprints.

**Cause.** `MakeAggregatesExact` took every sum of a type that has an order for exact, but a `NUMBER` is rounded at each step.

**Fix.** A source's `sum` or `avg` of that type is refused, with the advice to cast it.

**Cost.** An existing model with such a sum cannot be trained until it is created again with a cast.

**Second look.** By reading, the refusal covers `sum` and `avg` both in groupings and in windows. When tried, `variance` took no `NUMBER` at all, and `max` of one still worked.
