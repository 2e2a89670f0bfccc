# `ORDER BY ... LIMIT` beside a correlated subquery took any rows

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading what the planner assumes of [a join that can spill](../order-across-spills.md)
- **Test:** the script `answers/rules.sql`

**How it showed.** `SELECT id, (SELECT percent FROM discounts d WHERE d.id = v.day) FROM visits v ORDER BY id DESC LIMIT 2` gave the ids 2 and 1 of twelve, with default settings and no spill.

**Cause.** Trino numbers the outer rows, and notes that their columns are constant for one number. A join that may spill strikes out the grouping by that number, and kept what followed it. So each outer column passed for a constant, any order by it for given, and the sort was dropped. Trino has spilling off by default, and we have it on.

**Fix.** All that follows a lost order is forgotten with it (`SpillMends.forgetWithOrder`). The test's statements gave the wrong answer on bcc05fe3.

**Cost.** Such a query now sorts, and its check for a second row hashes the outer columns too.
