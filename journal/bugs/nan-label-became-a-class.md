# A label of NaN became a class

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case b of F12, which holds now
- **Test:** `feed/repeated-rows.sql`

**How it showed.** Labels of 0, 1 and NaN gave three classes.

**Cause.** Only a regression's label was checked.

**Fix.** NaN and the infinities count as NULL in fitting, training and `evaluate`. An old model that has such a class keeps it.

**Cost.** None.

**Second look.** Read, with its test; nothing was found.
