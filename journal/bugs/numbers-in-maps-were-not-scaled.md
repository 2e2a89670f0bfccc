# The numbers in a map were not scaled

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `AwkwardColumnsTest.anInputIsLearnedAlone`

**How it showed.** Amounts near 50,000 gave an R² of -286 in a map, and of 1.00 as columns.

**Cause.** A weight was fed as it came, also to the vectors of an embedded map.

**Fix.** Each term is divided by its root mean square, which keeps the zeros. One that is in every row and never near 0 is standardised.

**Cost.** The terms of an embedded map share one scale, and so do those of a map with over 8,192 different terms.
