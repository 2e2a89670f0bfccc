# Labels that shrank were published without a holdout

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Reproduction:** none
- **Test:** `MeasuredNightsTest.labelsThatShrinkAreWithheldWithoutHeldOutRows`, `MeasuredNightsTest.flippedLabelsAreWithheldThoughThePublishedVersionHardlyBeatAConstant`

**How it showed.** A night whose amounts were ten times too large was withheld, but one with a tenth or a twentieth of them was published. So were the flipped labels of a weak model with 28% of positives.

**Cause.** [The batches after the published version](../measuring-a-night.md#without-held-out-rows) were looked at only if that version had beaten a constant. But the constant was tonight's, and labels with a tenth of the spread give it a hundredth of the loss.

**Fix.** Any other published version is held to its own training loss, or to the constant's if that is higher, with a deviation as large as that loss. Both tests fail without this.

**Cost.** A weak model whose labels really have shifted that far needs one `PUBLISH`, as a strong one does.
