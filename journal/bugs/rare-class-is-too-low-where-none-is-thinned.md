# Where no class is thinned, one with under a row in a batch is predicted too low

- **Area:** models
- **Class:** WRONG
- **State:** open
- **Found by:** [trials of Muon's momentum](../drawing-by-class.md#no-cure-in-muon-itself)
- **Test:** `DrawingByClassTest.aRareClassBesideTwoCommonOnesIsPredictedAtItsRate`

**How it shows.** Beside two common classes, one of 0.12% got 0.3 to 0.5 of its probability after 100 batches of 256, 0.55 to 1.0 after 400, and 0.7 to 0.9 after 800. With `class_chances = 'equal'`, a label of 0.12% got 0.5 to 0.9.

Where the inputs decide between the common classes, it stays at 0.5 to 0.65 from 400 batches to 1,600.

**Cause.** Muon's steps have one size, the last biases overshoot from 0, and the average of noisy logits is too low. Curing one of the three is not enough, and neither is [a slower pace for the class](../drawing-by-class.md#a-slower-pace-for-each-rare-class).
[Calibrating the average](../drawing-by-class.md#calibrating-the-average) cures it in NumPy, and is not built.

**Until it is fixed,** name `class_chances = 'auto'`, which gave 0.74 to 1.18 and 0.94 on average. It is not the default there because it gives up Muon, for a label's one stray class too.
