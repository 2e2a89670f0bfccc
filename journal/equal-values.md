# Values that are equal but not alike

**Problem.** SQL holds 0 and -0 equal, and one instant in two zones, and maps with the same entries. `GROUP BY`, `min` or a tie keeps
whichever comes first. We had documented this as a gap, thinking that only a contrived query could tell. But `round(z)` makes both zeros
from any column of small numbers, and a cast to text shows the sign. Two models with one seed and that source got different bits.

**Options.**

- *Refuse.* No plan can tell whether a query will meet such values, so this would refuse every `GROUP BY` of a double.
- *Normalise,* to 0 and to UTC. It is the least code, but it changes sources that were repeatable: one whose timestamps are all in Tokyo's
  zone would get other hours, and its stored model other bits.
- *Choose among the values that are there, by their bits.* A query that meets no such pair returns what it did before. We built this one.

**How.** `OrderTwins` adds a last sort key to every order that matters. `OrderAggregateResults` turns `min(x)` into `min_by(x, rank)`.
`SeparateTwins` adds a `max_by` for each such grouping key, and hides equalities from the optimizer.

**When matters more than how.** Our first plan was to hide equalities at once. That would have stopped filters from reaching their tables,
made some correlated subqueries unsupported, and changed which side of `a.x = b.x` an existing source sees. Until the joins are ordered, the
optimizer's choices follow from the text alone, and so are repeatable. `SeparateTwins` therefore runs just before that step.

**A surprise.** `EqualValuesTest` showed that Trino 483's `max_by(x, key, n)` can return NULL elements inside an array value, depending on the
order of the rows. At first a source sorted its arrays and rows instead, which held a whole group in memory and left ordinary queries wrong.
We had also guessed too narrowly. Trino writes a new entry over the one that it displaces and never clears a flag for NULL, so
`max_by(x, key, n)` was wrong even for a plain string, once a NULL had been among the best. `ClearedSlots` now gives Trino's own four aggregates
writers that clear the memory first. That covers every query and window with no change to plans, and the sort is gone.

**Later.** Letting one side of an equality stand in for the other was repeatable, but [it was also wrong](bugs/equal-values-stood-in-for-each-other.md). No query does so any more.
