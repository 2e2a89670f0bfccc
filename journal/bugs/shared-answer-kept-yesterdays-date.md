# A shared answer kept yesterday's date in a zone with an odd offset

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of clients
- **Reproduction:** none
- **Test:** `BasisTest`

**How it showed.** Just after midnight at -09:11, `current_date` was the day before.

**Cause.** A dated answer held for a quarter of an hour of UTC.

**Fix.** It also ends with a quarter of the session's own time.

**Cost.** None.
