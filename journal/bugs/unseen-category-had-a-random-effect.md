# An unseen category or a first NULL had a random effect

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `AwkwardColumnsTest.mixedColumnsAreLearnedAndStrangeValuesDoNoHarm`, `ExampleFormatTest.theCopiesOfARowAreMaskedEachByItselfAndAlikeInBothWaysOfReading`

**How it showed.** Among ten carriers with a risk of 0.11, a new one got 0.15 to 0.23.

**Cause.** No training row fed `(other)` or `(no key)`. Where NULLs did, an unseen value took on what NULL meant.

**Fix.** `ExampleFormat` masks a seeded 2% of the categories, keys, bags and dates, and a category's NULL has its own input. [The journal](../unseen-and-wild-values.md) has the options.

**Cost.** The error on known values rose by at most 0.005 deviations of the label.
