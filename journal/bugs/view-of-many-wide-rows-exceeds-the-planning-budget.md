# A view of very many fields of rows exceeds the planning budget

- **Area:** sql
- **Class:** PROMISE
- **State:** open
- **Found by:** a tester of the fix, before its release
- **Test:** `LargeViewsTest.aShortViewOfManyUsesOfAWideRowIsRead`

**How it showed.** A union of 48 uses of a table whose row has 300 fields read on bcc05fe3, on nodes of 3 GB. After the upgrade each read failed for the gateway's memory limit. With 24 uses it reads.

**Cause.** [Building rows anew by name](view-followed-a-rows-fields-by-place.md) lists each field for each use. By our estimate each takes about 20 kB of the budget, whether or not the reader selects it.

**What was weighed.** None of these was built. To leave such a view as it was would let it swap values again, which is worse than a refusal. Shorter names would move the limit by about a third. A check of a digest of the row's type, in the place of the copy, would cost nothing for each field, but would tie stored views to the way in which Trino spells a type.

**Until it is fixed.** Give the gateways more memory, or have the view name the fields that it needs.
