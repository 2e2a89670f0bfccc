# --date-order mdy was ignored for dates with dots

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E13, which holds now
- **Test:** `FieldParserTest.datesWithDotsFollowTheOrderThatWasGiven`

**How it showed.** 03.04.2026 became 3 April beside 03/04/2026, which became 4 March.

**Cause.** Dots had one pattern for every order.

**Fix.** Under `mdy`, dots have the month first. A date such as 03.14.2026 shows that order to a new table.

**Cost.** In a file whose other dates have the month first, a column with 13.04.2026 stays text.

**Second look.** Loaded by hand under `mdy`, 03.04.2026 became 4 March.
