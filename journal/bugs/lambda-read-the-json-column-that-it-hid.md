# A lambda read a key of the JSON column that its argument hid

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of SQL
- **Reproduction:** none
- **Test:** the script `answers/unusual.sql`

**How it showed.** With `GROUP BY j.p`, `transform(list, j -> j.p)` gave the group's key for every element.

**Cause.** Trino compared the two `j.p` by their text, and took them for one value.

**Fix.** `SyntaxMends` also compares whether the key is read from a lambda's argument.

**Cost.** None.
