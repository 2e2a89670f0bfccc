# After a refit that added a column, a night whose label had leaked into an old one was published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** none
- **Test:** `VerdictsTest.aNewColumnExcusesNoLeakIntoAnOldOne`

**How it showed.** Production's accuracy fell from 0.75 to 0.51, although the kept held-out rows gave the night ten times the loss.

**Cause.** [Their objection was dropped](../one-decision-to-publish.md) whenever they lacked a feature and the published version found tonight's rows usual. It barely notices a column that was weak.

**Fix.** The lack must also explain the loss: with those features NULL, the result must do within 15% as badly on tonight's rows. This cannot be asked while the published version has another `TRANSFORM`, where the earlier rule holds.

**Cost.** One more scoring on such a night.
