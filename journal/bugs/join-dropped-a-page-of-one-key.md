# A join dropped rows of a page that had one key throughout

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/joins`

**How it showed.** Three rows with 8,192 partners each gave 8,192 rows. With one partner of a megabyte they gave one. It was seen with spilling off, and so needs a join that does not spill.

**Cause.** For such a page the join repeats what its buffer holds for the first row. A full buffer had already been sent on.

**Fix.** That shortcut is off.

**Cost.** Such a page is still looked up once, but its rows are joined one by one.
