# A column that was constant in training had a random effect later

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `AwkwardColumnsTest.mixedColumnsAreLearnedAndStrangeValuesDoNoHarm`, `ScalingFitterTest`

**How it showed.** Trained on a toll of 0 and scored with 40, the RMSE went from 0.59 to between 114 and 417. A column that varied only by rounding was divided by its tiny deviation.

**Cause.** The input was always 0, so its weights stayed random. The same went for an element of a vector, a term of a bag, and the cycle of a day or a week that never varied.

**Fix.** Every scaling has bounds, and `ScalingFitter` makes them equal where too few rows differ. [The journal](../unseen-and-wild-values.md) has the options.

**Cost.** A column that begins to vary is not learned until the model is created again.
