# A row pattern in a view quoted a hidden value in its error

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G316)
- **Test:** `PlantedSecretTest.aRowPatternInAViewQuotesNoHiddenValue`. It failed without the fix.

**How it showed.** A cast in `DEFINE` or `MEASURES` failed on a row that the view hid, and the reader got the value.

**Cause.** We listed the steps that can fail, and a row pattern was not among them. Nor were the readers of attached files, whose errors also quote values.

**Fix.** `Leakproof` lists the steps that are safe. Errors of connectors are withheld too; no test shows that.

**Cost.** More views lose the text of their errors, such as those with subqueries or attached tables.
