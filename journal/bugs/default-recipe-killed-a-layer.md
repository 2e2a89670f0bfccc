# The default recipe could kill a layer for good, and the constant was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D203
- **Test:** `KnownAnswersTest.aWeakSignalLeavesTheModelAbleToLearnAStrongOne`, `KnownAnswersTest.aConstantIsPublishedOnlyIfTheLabelsDependOnNoInput`, `RecipeTest.deadLayersComeBack`

**How it showed.** A regression on a weak signal predicted one number, also after a category's mean had risen by 500. Both nights were published.

**Cause.** Noise moves a rectified unit only while it fires, so in the end none does, and no gradient passes the layer. Nothing looked at the predictions of a model without a holdout.

**Fix.** The recipe brings silent units back, and a constant is withheld if the labels plainly depend on an input. [The journal](../dead-units.md) has the trials.

**Cost.** Two more operations for each hidden weight in an update. A job without a holdout whose training loss has not beaten a constant scans its source once or twice more.
