# The held-out loss of very small or large labels was 0 or infinite

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/label-units.sql`

**How it showed.** With a label in units of 1e-25 every check gave 0, so the job stopped early and published a nearly untrained version. In units of 1e20 it said that training had diverged.

**Cause.** The loss is in the label's own units, squared, and versions and the history keep it as a float.

**Fix.** `CREATE MODEL` refuses a holdout if the standardised label's variance, or for a quantile its deviation, is outside 1e-30 to 1e36. Doubles would have changed the format of the history. The script fails on the code before the fix.

**Cost.** Such a label must be scaled in the query. A model that exists already is not checked, and must be created again.

**Second look.** Regressions with a holdout trained with constant labels, labels in units from 1e-15 to 1e17, quantiles in units of 1e-25 and 1e30, and sample weights. Only a label in units of 1e-19, and one that is constant but for rounding, were refused. Neither ALTER MODEL nor CLONE can add a holdout later.
