# The header of a second CSV file, joined to the first, was loaded as a row

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of loading
- **Reproduction:** none
- **Test:** `LoadTest.theHeaderOfASecondFileIsNoRow`, `LoadTest.aHeaderInAnotherOrderIsNotSetAsideSinceTheRowsBelowItHaveThatOrder`, `LoadTest.rowsThatOnlyResembleAHeaderAreLoaded`, `LoadTest.aRowThatEqualsTheOnlyNameIsPointedOut`, `UnloadTest.whatCouldNotBeReadBackIsRefused`

**How it showed.** Two files with the same columns in different orders were joined with `cat`. The second header became a row, and the rows below it went to the wrong columns. With `--max-bad-rows` and columns of numbers, the header was set aside and those rows were loaded all the same.

**Cause.** A repeated header was recognised only in the first one's order.

**Cousins.** Even in that order, it was missed if a name was empty, as pandas leaves that of its index, and if a byte order mark stood before a quoted name.

**Fix.** `HeaderNames` recognises all of these, for loads and unloads. Another order fails the whole load, since setting one line aside would not mend the rest. Names that are all numbers or dates are exempt, because `2,0,1` is common data under `0,1,2`. In a file of one column nothing tells a second header from data, so that row is loaded and pointed out.

**Cost.** A true row that holds just the columns' names, in another order, is refused too. It loads without its header and with `--columns`, as the message says, and an unload to CSV refuses it. The client looks at the first byte of about one field in each record.

**Second look.** None yet.
