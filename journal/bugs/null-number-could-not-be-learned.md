# That a number was NULL could not be learned

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** none
- **Test:** `AwkwardColumnsTest.anInputIsLearnedAlone`

**How it showed.** Flights without an arrival were found with a recall of 0, and of 0.88 with `IS NULL` as a further column.

**Cause.** A NULL became the mean, and nothing else.

**Fix.** A number, a date or an element of a vector that is missing often enough has a second input, which says so.

**Cost.** One more input for each such number.
