# With class weights, rare rows were learned by heart in one epoch

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (H301)
- **Test:** `RareRowsTest.aHeavyRareClassIsNotLearnedByHeart`

**How it showed.** With a label of 0.5% and a weight of 200, one epoch gave ten times a constant's loss, and a recall of 0.02.

**Cause.** Each rare row was fed as 25 portions in a pass. Balanced weights also kept the model from being drawn by class, and so from its lower, falling rate. A `sample_weight` that follows the class did the same.

**Fix.** Such a model is drawn by class. Its rare rows are fed as light ones, and the weight is added to their class's log odds. [Rare rows](../rare-rows.md) has the figures. The test fails on bcc05fe3.

**Cost.** The reported training loss is noisier, since it has few heavy rows in a batch. A stored model with equal chances keeps its portions until `class_chances` is altered to `'auto'`.
