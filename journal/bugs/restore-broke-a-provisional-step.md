# A restore broke a step of the provisional update in half

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C4, which holds now
- **Test:** `CourseOfTrainingTest.aRestoreKeepsItsPlaceInAProvisionalStep`, `CourseOfTrainingTest.earlyStoppingKeepsThatPlaceToo`

**How it showed.** After half of all restores a guess stayed in the weights for good, or a true update was taken back.

**Cause.** Which half of a step comes next follows from the iteration's parity, and a restore gave the state the next number.

**Fix.** Such a model's restore passes over a number where that keeps the parity, also at an early stop. A program of one's own that uses `i % n` still goes on from the new number, as the documents say.

**Cost.** Such a restore may use up two numbers.

**Second look.** A restore that passed over a number was followed by `TO VERSION` of that number, which did nothing, and by further training; nothing was found.
