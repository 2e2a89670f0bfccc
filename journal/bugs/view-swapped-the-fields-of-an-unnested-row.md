# A view took the fields of a row by their places in `UNNEST` and `row.*`

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading, while [binding views](../binding-views.md)
- **Reproduction:** none
- **Test:** the script `answers/views-bound.sql`

**How it showed.** It was not seen on a cluster. By reading, `UNNEST(parts) u (a, b)`, and `place.*` in a later branch of a union, swapped their values once the table was replaced with those fields in another order. With a new field they were stale, which we did see.

**Cause.** A view's note had its sources' columns, and not their fields.

**Fix.** The bound query names the fields.

**Cost.** Such an `UNNEST` copies its array first.
