# With a rare label, a better night was withheld as worse

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a trial of 45dc9e81 as a data team would use it
- **Reproduction:** A201, which holds now
- **Test:** `HoldoutTest.aRareClassIsDrawnOftenEnoughToBeJudgedByHoweverItsRowsAreStored`, `HoldoutTest.aRiseWithinItsStandardErrorIsPublishedAndOneBeyondItIsNot`

**How it showed.** Two of five nights were withheld as over 2% worse, though they were better on all held-out rows.

**Cause.** The sample had about 16 positives, and the verdict took any difference beyond the margin for real.

**Fix.** [Rare classes get their part of the sample](../judging-soundly.md), with weights, and a rise must also pass its standard error.

**Cost.** A scan finds the side of every row. A night that passes the margin is scored once more, with its rival.
