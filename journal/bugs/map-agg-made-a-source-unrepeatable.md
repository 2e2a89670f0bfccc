# A source with map_agg gave other weights on every run

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/repeatable-sources.sql`

**How it showed.** Four runs of a model on `map_values(map_agg(month, amount ORDER BY month))` had four fingerprints. So did `multimap_agg`.

**Cause.** The `ORDER BY` decides which value a key gets, but not the order of the entries. That followed the order in which the rows of all groups had arrived.

**Fix.** The entries are sorted by key, as a histogram's are. One query of `EqualValuesTest` took a map's first key and compared it with an ordinary query's, so it now picks the same entry by its value.

**Cost.** A sort of each map. A source that reads the order of such a map's entries gets other rows than before, also where there was one group and the order was steady.

**Second look.** Over 120 queries with `map_agg` and `multimap_agg`, with NaN and nested NULLs among the keys, in windows and in correlated subqueries, gave maps of the same sizes, or the same refusals, before and after the fix. Two models with such a map as a feature kept their fingerprints. In 312 random queries with aggregates and windows, another order of the rows and another plan changed no result.
