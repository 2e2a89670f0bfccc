# A client in another zone got other scores without a word if `TRY_CAST`, `JSON_VALUE` or an aggregate's lambda read the zone

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `SourceSettingsTest.aClientInAnotherZoneOrLanguageGetsTheAuthorsScoresOrIsRefused`

**How it showed.** A model was trained in Tokyo on a view with `to_unixtime(TRY_CAST(text AS timestamp with time zone))`. A client in UTC scored the same view, and got other probabilities. So it did with `JSON_VALUE ... RETURNING` that type, and an input that read the hour in a lambda of `reduce_agg` was accepted.

**Cause.** [The check](input-of-predict-is-computed-in-the-clients-zone.md) knew casts, but these two are planned as calls. Of an aggregate it looked only at the columns that it names.

**Fix.** Both calls count as casts of their first argument, and an aggregate's lambdas are followed. The three cases were seen on real nodes without the fix; the test fails without the part on casts.
`greatest`, `least`, and `date_diff` in hours or smaller units no longer count as reading an instant's zone, since they had refused clients whose values were the same.

**Cost.** None.

**Second look.** Read, and the part on casts was taken out, whereupon the test failed at `TRY_CAST`. Nothing was found.
