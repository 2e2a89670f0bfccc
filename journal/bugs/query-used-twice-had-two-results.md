# A `WITH` query or a view that a statement used twice had two results

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a comparison of 19a2af73 with DuckDB on TPC-H
- **Test:** `UsedTwiceTest`

**How it showed.** TPC-H's query 15, over prices of type `double`, returned no row in 9 of 20 runs at scale 1, and in 16 of 20 at scale 3. It compares each supplier's total with the largest total. With `corr` for the sum it was 14 of 20.
A split by `random()` into two tables lost some rows and repeated others, and the steps of a recursive query did not continue the rows that it returned.

**Cause.** Trino plans and computes such a query once for each use. The rows reach each copy in another order, and each draws its own random numbers.

**Fix.** A query that needs only exact aggregates gets them. All uses of any other pass on the rows of the first use that has them all. [The design](../one-result.md) has the reasons.
One case is refused: such a query inside a subquery, if it also refers to the outer row.

**Cost.** Nothing for a statement that uses nothing twice. Query 15 takes the same processor time. Shared rows pass through the gateway, and lie on its disk until the statement ends.
