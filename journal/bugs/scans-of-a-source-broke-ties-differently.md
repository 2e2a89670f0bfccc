# The scans of one job broke a source's ties differently, and training lost rows

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/tied-rows.sql`

**How it showed.** A source took the latest row of each customer, and half of the customers had two. With a share for the `holdout`, an epoch had 1,340 rows instead of 2,680, and the job was published. A vocabulary of very many values was fitted to other rows than the rest of the encoding.

**Cause.** `BreakTies` sorts by the columns that are left after pruning, in the order of their symbols' names. Both depended on the query around the source. The results of our table functions took the source's names first, so that `price` became `price_3` and came after `price2`. The query for the commonest values used two columns, and the others were pruned. And the symbols that the optimizer makes, as for a field of a row, had higher numbers under a longer query.

**Fix.** The functions' results have names of their own. A query that is built around a source reads it through `sealed_source`, which asks for every column and which `UnsealSources` removes once the ties are broken. `NumberLaterSymbolsApart` gives the optimizer's symbols numbers of one length. The script fails without the last of these alone, too. The fix at first sealed all of the query's present columns, and a second tester found that one which a table had gained since then broke ties in some scans only, or stopped training if it was a map. Now only the model's columns are sealed. We did not sort by position, which would have changed the rows of most existing sources with ties.

**Cost.** A source whose ties are broken by a field of a row, or whose tables have a column named `node` or `row_count`, may now pick another of the tied rows. Of 30 random sources with ties and such columns, and no holdout, 28 kept their bits. One more private field of Trino's is used.

**Second look.** Thirty-two small sources, with odd column names, views and set operations, and six large ones, with slices or vectors, gave the same fingerprints or refusals before and after the fix. On a guarded cluster, a user who could read only a view trained on it to the same bits as its owner. Though 169 random sources with ties were fitted alike with and without the seal, a column that was added to a table under a source's `SELECT *` entered only the sealed scans: a map made training fail, and a number made the bits depend on the nodes' memory. That is the fault which the fix above no longer has.
