# A view showed one field of a row under the name of another, after its table had been replaced

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** D13, which holds now
- **Test:** the script `answers/views.sql`

**How it showed.** `place.lat` showed the longitude.

**Cause.** The check for a stale view compared the fields of rows only by their positions.

**Fix.** The view is stale if a field has another name, at any depth. Case does not count.

**Cost.** A view also fails until it is replaced when a field was merely renamed.

**Second look.** Fields were swapped within an array and within a map, on a running node. Both views were refused as stale.
