# Equal rows without an id were mostly left out

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (F307)
- **Reproduction:** none
- **Test:** `StagedSourcesTest.equalRowsWithoutAnIdAreFedWhole`

**How it showed.** Of 440,000 anonymous visits a pass fed 183,815, and `source_rows` was a fifth short.

**Cause.** A row without an id goes by its values, so equal ones act as one busy id. No check counted them.

**Fix.** Such rows always pass the stages, and [are counted](../busy-ids.md) by their values, in a fit too. The test fails on bcc05fe3.

**Cost.** See [busy ids](../busy-ids.md#what-it-costs).
