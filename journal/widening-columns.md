# Widening a column

**The problem.** A week of an analyst's work met two refusals that no warehouse gives: an `integer` key could not become a `bigint`, and a column could not lose its `NOT NULL`. The way round was to rewrite the table, which at 40 TB is hours.

| Option | Cost | Why not, or why |
|---|---|---|
| Rewrite the table inside the `ALTER` | Reads and writes everything, and conflicts with every append | It is what `CREATE OR REPLACE TABLE` does already, and would only hide the cost |
| Keep each column's former types, and cast on reading | Any lossless change, but bounds and buckets need their types too | Manifests merge bounds as plain bytes, without knowing types, and counts and extremes are answered from them |
| Allow only the changes that no stored byte notices | One catalog record | Chosen |

We did not build or time the first two. `TypeWidening` allows a change if three things hold. The Parquet reader makes the new type of the old file. `SortKeys` gives each value the same key, which is why all integers share
one form, as do `real` and `double`. And `ValueHash` gives the same bucket. A write that began before the change is then as good as any old file, so nothing need be fenced.

**What that leaves out, though it loses nothing:** an integer to a decimal or a double, another scale, and the step from a short to a long decimal or timestamp, whose keys have 8 and 16 bytes. A `real` hashes its 32 bits, so it cannot widen
where it picks buckets. An `array(real)` has pages and hashes of its own. The refusal names the statement that rewrites.

**Models.** We expected the held-out rows to move, since they are chosen by a hash of the values. They do not: that hash is of the number, whatever its type. What did differ is a class's name. The `real` 0.1 is the `double`
0.10000000149011612, so a classifier of such a label would have taken every row for an unknown class. `LabelEncoder` now knows both spellings, and `tables/widening.sql` checks that a model gets the same bits before and after.

**Texts** of files before format 4 can be [longer than their type](bugs/time-was-stored-beyond-its-text-type.md), so a widened column does remember its first lengths.

**Views** keep the types that they were made with, so one that returns the widened column fails, with a message, until it is replaced. That is the rule for replaced tables too.
