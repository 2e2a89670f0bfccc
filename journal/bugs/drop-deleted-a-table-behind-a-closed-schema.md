# A drop through a service deleted a table that was renamed to where Weft may not look

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** reading, as a limit of [an earlier fix](drop-deleted-a-table-that-was-renamed-twice.md) (N205)
- **Test:** `ServedTablesTest.aDropSparesATableThatIsRenamedToWhereWeftMayNotLook`

**How it showed.** Another engine renamed a table just before Weft had the service forget its old name. The new name was closed to Weft's keys, so the search did not find it, and its files were deleted.

**Cause.** The search passed over whatever the service refused with 403.

**Fix.** A drop deletes no file if a table or a namespace was refused, and the log says so. The first case of the test was seen to fail on bcc05fe3. The second passed there, probably because the table that the first had ruined stopped the search.

**Cost.** Where Weft's keys open only a part of a service, every drop leaves its files.

**Limit.** A service that leaves closed tables out of its lists, with no refusal, cannot be told from one without them. An expiry still passes over what is closed: it needs a second name for the table, which only someone's `register_table` makes, and refusing would end all upkeep under such keys.
