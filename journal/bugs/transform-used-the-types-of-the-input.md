# `TRANSFORM` was computed in the types of the scored input

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** F4, which holds now; also case f of F6
- **Test:** `models/transform-types.sql`

**How it showed.** `a / b` became a division of whole numbers for `SELECT 9 a, 10 b`, and predicted the other class. `(ROW(...)).* AS (a, b)` was not applied in scoring at all.

**Cause.** Scoring compiled the expressions against whatever it was given, and took any star for the plain one.

**Fix.** Scoring finds the query's types at the frozen tables of the version's own job, so old models have them too, and `InputConversion` casts the input first. A value that the cast would change, or another kind of value, is refused; text is never cut short. Arrays, rows, NULL and a dropped table were tried. The star of a row is refused.

**Cost.** The first statement that scores such a version on a gateway analyses its query. In `models/transform.sql`, `900 / 0` is now a division of doubles, as in training, and no error.

**Second look.** Scoring was run on a model and a clone of ad0d0f4c, from its folders and from its backup, after an import, after the source was renamed or dropped, and by a user with only `SCORE` after the owners were dropped; all worked. The change to `models/transform.sql` is right, since training divides doubles.
