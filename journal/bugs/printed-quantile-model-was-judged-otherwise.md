# The printed form of a quantile model was judged by the squared error

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case d of F12, which holds now
- **Test:** `CourseOfTrainingTest.thePrintedFormOfAQuantileModelIsJudgedAlike`

**How it showed.** With `patience` the copy stopped at version 31 in place of 46.

**Cause.** `quantile` belonged to the standard network, and was dropped with it.

**Fix.** It is allowed beside a program of one's own, where it chooses the measure, and is printed.

**Cost.** The stored options gain `ownQuantile`.

**Second look.** Read. `models/minimize.sql` only gained the printed option.
