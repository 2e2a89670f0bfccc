# A shared answer could outlive the version that it was read from

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Z9), by reading
- **Reproduction:** none
- **Test:** `CatalogReadsTest.whatRestsOnAnAgeLapsesAsTheCatalogAges`

**How it showed.** It was not seen on a node. `FOR VERSION AS OF n` would have been answered after that version's retention had ended.

**Cause.** A shared answer lapses when something that it has read in the catalog changes, but retention went by a clock.

**Fix.** None of its own. Retention has since come to go by `Ages`, which is a record of the catalog, so reading it counts as any other read does. On a cluster with a retention of ten seconds, the repeated statement and an unshared one were first refused in the same round.

**Cost.** None.
