# One wild value gave a wild prediction, or spoiled its column

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** none
- **Test:** `AwkwardColumnsTest.mixedColumnsAreLearnedAndStrangeValuesDoNoHarm`, `AwkwardColumnsTest.oneWildLabelDoesNotSpoilTheOthers`

**How it showed.** A diamond with a mistyped width was priced at 2 × 10¹⁴ dollars. One such value among the training rows left all the others with the same input.

**Cause.** Numbers had no bounds, and their mean and deviation took in every value.

**Fix.** `TameNumbers` leaves wild values out of the scale, inputs are bounded, and a row with a wild label is skipped. [The journal](../unseen-and-wild-values.md) has the options.

**Cost.** A trend is followed only about half a range beyond the fitted rows. A row may have half as many numbers as before: one for every 2 kB of a node's heap.
