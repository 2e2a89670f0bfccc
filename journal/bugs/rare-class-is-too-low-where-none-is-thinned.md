# Where no class is thinned, one with under a row in a batch was predicted too low

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** [trials of Muon's momentum](../drawing-by-class.md#no-cure-in-muon-itself)
- **Test:** `DrawingByClassTest.aRareClassBesideTwoCommonOnesIsPredictedAtItsRate`

**How it showed.** Beside two common classes, one of 0.12% got 0.3 to 0.5 of its probability after 100 batches of 256, 0.55 to 1.0 after 400, and 0.7 to 0.9 after 800. With `class_chances = 'equal'`, a label of 0.12% got 0.5 to 0.9.

Where the inputs decide between the common classes, it stayed at 0.5 to 0.65 from 400 batches to 1,600.

**Cause.** Muon's steps have one size, the last biases overshoot from 0, and the average of noisy logits is too low. Curing one of the three is not enough, and neither is [a slower pace for the class](../drawing-by-class.md#a-slower-pace-for-each-rare-class).

**Fix.** The last biases start at the shares, and [the average is calibrated](../drawing-by-class.md#calibrating-the-average) on each batch before it is learned from. Over the first epoch, the means of four seeds are then 0.89 to 1.22, where they were 0.51 to 1.28.

**Cost.** A second forward pass for such models. [What it leaves out](../drawing-by-class.md#what-is-left) is in the journal.
