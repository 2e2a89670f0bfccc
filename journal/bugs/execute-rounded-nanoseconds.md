# Python's `execute` rounded nanoseconds

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, before their release
- **Test:** `PythonTest`

**How it showed.** The last nanosecond of a year came back as the next year, and a map lost one of two keys that were a nanosecond apart.

**Cause.** Trino's client rounds to what `datetime` holds.

**Fix.** `execute` refuses a value that would be rounded, and names its column. `arrow` and `pandas` keep a timestamp's nanoseconds. The test was not run without the fix; a script that reads such a map fails on bcc05fe3.

**Cost.** A program that was content with the rounding must cast the column.
