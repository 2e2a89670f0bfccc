# In `'mixed'` and `'int8'`, half of a maximum's gradient was lost

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (S4)
- **Reproduction:** S4
- **Test:** `WideProgramsTest.haveTheGradientsOfFloat32InEveryPrecision`

**How it showed.** The gradients through a maxout layer of three tables, which must add up to 1, added up to 0.503. Through `col_maxima` in `'int8'` they added up to 0.596.

**Cause.** The backward pass finds the winners by exact equality. The maximum was rounded because a product read it, and the tables were not. `col_maxima` saw the integers, and the comparison the value before them.

**Fix.** `RoundedMaxima` rounds a table alike before it is subtracted from a rounded maximum. It works on operators, so a printed program has the same bits. Only sums over the batch see the integers.

**Cost.** Such programs train to other bits. Their stored versions predict what they did.
