# A time of autumn's repeated hour reached clients an hour early

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E308)
- **Test:** `PythonTest`, in `package.py`: `test_each_pass_of_the_repeated_hour_keeps_its_instant`

**How it showed.** Two stored instants came back from `execute` as one, and the value found the other row when it was sent back.

**Cause.** Trino's protocol spells a value by its local time and its zone's name. Drivers then take the first pass.

**Fix.** The gateway spells a time of the second pass with its offset, at any depth and in a map's keys. That cures every client. The test was seen to fail on bcc05fe3.

**Cost.** Those values arrive without their zone's name. `CAST(... AS varchar)` is as it was.
