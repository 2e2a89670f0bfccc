# After an early stop, a new `weight_decay` did not start training again

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C5, which holds now
- **Test:** `CourseOfTrainingTest.everyOptionOfTheOptimizerStartsTheCountAfresh`

**How it showed.** Every `TRAIN` returned after 0 iterations.

**Cause.** Courses were compared by the program's text, which no longer holds the optimizer.

**Fix.** The optimizer's options and the precision are compared too.

**Cost.** None.

**Second look.** Read, with its test; nothing was found.
