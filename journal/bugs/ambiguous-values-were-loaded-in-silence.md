# A night shift, Base64, `1.250` and a closing total were loaded as something else

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `LoadTest.aNightShiftIsNoTimeWithAZone`, `LoadTest.base64IsNotTakenForHexadecimal`, `LoadTest.aPointThatMayGroupThousandsIsNeverReadInSilence`, `LoadTest.aClosingTotalIsLoadedOnlyIfItIsData`

**How it showed.** `2026-03-14 22:00-06:00` became an instant, `AAAA` two bytes in place of three, `1.250` a fraction, and a spreadsheet's sums one more row.

**Cause.** Each has two readings, and the loader took one.

**Fix.** Each gets a message that names the value, its line and what to do. [The journal](../meaning-of-values.md#four-more-values-with-two-readings) says which refuse.

**Cost.** Some files that loaded rightly now need an option, or seconds in their times.
