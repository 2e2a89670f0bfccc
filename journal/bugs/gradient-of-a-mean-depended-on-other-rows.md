# A prediction that took the gradient of a mean depended on how many rows were scored with it

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on a84f818c
- **Reproduction:** none
- **Test:** `LanguageTest.theGradientOfAMeanIsTheSameBesideAnyOtherRows`

**How it showed.** A program predicted `GRADIENT(mean(z[i]), features[i])`. One row got 0.0053 when it was scored alone, and 0.0013 among 20 rows.

**Cause.** `mean` divided by the number of rows in the step, which in scoring is that of a padded chunk. A `PREDICT` that combines rows is refused, but the gradient keeps only the divisor, and the sum that would have been noticed is never computed.

**Fix.** A mean over a batch divides by `batch_size`, in scoring as in training. The test failed without the fix, and the tester's script holds now.

**Cost.** Such a model's predictions change, by a factor. Training is as it was.

**Second look.** About 25 predictions with means, totals, transposes and norms, most of them inside a gradient, were tried. Each was refused, or gave a row the same value alone, among 20 rows and among 500.
