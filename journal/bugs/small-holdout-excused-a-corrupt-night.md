# With few held-out rows, a corrupt night passed for chance

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of the fix of A201, with 40 held-out rows
- **Test:** `HoldoutTest.aRiseWithinItsStandardErrorIsWithheldIfTheDataHasVisiblyChanged`

**Cause.** Any rise within its standard error was excused, and on 40 rows even a gross one can be.

**Fix.** On the rows that are kept with the published version, [the excuse needs tonight's rows to look like those](../judging-soundly.md#when-doubt-is-no-excuse).

**Cost.** With a few dozen rows the two samples often differ by chance, and the margin alone then decides, as it did in 45dc9e81.
