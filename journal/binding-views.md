# Binding a view once

**The problem.** Trino stores a view's query as it was written, and resolves its stars and names at each read. So every change of a source could change what the view meant, and eleven bugs came from that
([the first mechanism](bugs/views-still-saw-new-columns.md), [a swap](bugs/view-swapped-the-columns-of-a-rebuilt-table.md), [an opened filter](bugs/view-takes-an-outer-column-for-a-lost-one.md)).
Format 4 noted each source's columns, hid newer ones by writing the analyzer's private fields, and walked the tree to guess where a lost or moved column would matter. Where it might, the view was stale. Older views [had no note](bugs/older-views-had-no-note-of-their-sources.md).

## Options

| Option | Verdict |
|---|---|
| Expand every star and qualify every name | The plan, and not built. A column of `USING` has no qualifier, and `MATCH_RECOGNIZE` allows none, so both would have stayed open to a new column. Columns without a name, or with the same one, cannot be listed |
| Read each source through a list of all its columns | Not built. `WITH source AS (SELECT * FROM raw) SELECT id FROM source`, as dbt writes it, would go stale whenever `raw` lost any column. It did not in format 4 |
| **Read each source through a list of the columns that the view needs** | Built. `FROM t` becomes `FROM (SELECT "weft.s.t".a FROM t "weft.s.t") t`. Every scope is then fixed, so stars, places, `USING`, lambdas and patterns need no rule of their own |
| Keep the bound query in a field of our own record | Not built. An attached catalog has no such field, and other engines would run the unbound text |
| **One text: the bound query, and the written one in a comment** | Built. Reading a bound view is Trino's own code, and only the two ways of showing it are mended |

A column is needed if the query names it, or takes it by place, or compares whole rows (`ColumnUses`). Trino's analysis already follows a column through stars to its table, so nothing is guessed. To err there only keeps a column too many.

Four things need more than the list (`BoundQuery`):

- A table that is named with its schema gets an alias, and so does a table function with all that it passes on. Names that used the old ones are rewritten.
- Stored rows are [built anew by name](#the-fields-of-rows).
- A star is listed where a hidden column has had to be shown.
- A function's input stays open if it is one table, or `SELECT *` of one, since a model picks its own columns and a `REFIT` may pick others. The list around the function still fixes what the view sees.

The bound text is analysed again before it is stored, and must give the view's columns. These analyses take only the columns of a view beneath, so their cost does not grow with the depth.

## Views that were stored before

`EarlierViews` binds them on a gateway before it serves, and in a restore before the records are in place, against the backup's own tables. It checks no rights, since a view must keep its meaning while its owner lacks one.
One that cannot be analysed is tried again each minute, first against the catalog as it was at the start. The record keeps its old text for `content()`, so a model's next job does not take the view for a changed source. Identities lie in the rights, which are not touched.

**The wrong guess was that the guessing could go.** `LostColumns`, `WholeRows` and the writes to private fields have. But a view from before format 4 whose table has since gained a column tells only by its own columns what its star stood for, so `DeducedSources` must stay for the migration.
And we write to no attached catalog unasked, so its unbound views are bound for each read, by the same code. The design review expected to save 400 lines, and the product has grown instead.

## The fields of rows

Format 5 named fields in `row.*` and in an `UNNEST` of a stored column, and [missed every other use by place](bugs/view-followed-a-rows-fields-by-place.md).

| Option | Verdict |
|---|---|
| Find each use by place, and rewrite it | That was format 5's way. Comparisons, casts, unions, sorts and any function can be one, so the list has no end |
| Note each row's fields, and call the view stale when they differ | Not built. A view that used to survive a new field would fail, and another engine would not look at the note |
| **Build the rows anew by name, in the list of each source** | Built (`NamedFields`). What is listed instead is the few uses that surely go by name (`ValueUse`): a field, an element, `cardinality` and `IS NULL`. To miss one of those only costs a copy |

The copy would keep a scan from reading single fields, so `DropRowCopies` takes it out of the plan while it equals its original.

## The size of a bound view

A bound record held the query twice, or three times after an upgrade. That broke [a restore](bugs/large-view-blocked-an-old-backup.md), [reads](bugs/upgrade-made-large-views-unreadable.md), [the quota](bugs/upgrade-filled-the-catalog.md) and [new views](bugs/short-view-of-a-wide-table-was-refused.md).

| Option | Verdict |
|---|---|
| A digest in the place of the old text | Not built. Jobs have stored a hash over that text, which a digest cannot give again. It would also leave two copies |
| Long texts in files | Not built. Each read of a view would wait for a file, and a view could be lost with one |
| gzip | Not tried, since it looks back 32 kB |
| Zstandard in Java | It looks back one megabyte. A view of 1 MB of random names took 2,003 kB with its three copies |
| **Zstandard at level 9** | Built (`ViewTexts`). That view fits in 1,024 kB. The library's Java code still reads it |

**The quota does not count the packed bytes alone.** A listing unpacks all views, so a user could then fill the heap with texts of one letter. A view counts for its definition as written, and a listing holds only that. A new view counts for its packed size if that is more. An upgraded one does not, so the catalog may hold somewhat more than its quota says.

Reading a bound view still costs its lists: by our estimate about 17 kB of the planning budget for each column of each use, against 5 kB unbound. A view that took over a quarter of that budget in format 4 may need a larger gateway.

## What we measured

On an AMD Zen 5 that others were using.

| Trial | Result |
|---|---|
| 76 views of the scripts, made by 45dc9e81, with their tables changed before the upgrade | 73 give what a view made by this build gives. Three whose rows had gained a field were stale before, and stay so |
| 376 queries of Trino's own tests and of TPC-DS, as views | All could be bound. Of 281 that were also run, 276 gave the same. Three differed in the last digit of a sum, one draws at random, and one is a query that Trino refuses |
| Analysing a read of `SELECT *` of 1,000 columns, best and median of 40, one run each | 43 and 63 ms, where 45dc9e81 took 31 and 45. With 20 columns we saw no cost |

One test failed that we had not thought of. Forty views of long unions used to overflow the stack in the analyzer, which is reported as nesting. A bound text is deeper to parse, so the overflow came in the parser, which blamed one view. It is now passed on.

## What is left

- A star in a function's input that is more than one table needs all its columns, so the view is stale when one goes. It was not before.
- A star that must be listed cannot be if it covers a column without a name of its own. `CREATE VIEW` then says so, and a stored view reads as it did until a source changes.
- A view of another engine has no record of its sources at all, and still follows them.
- A view from before format 4 that cannot be analysed at the upgrade, as while an attached catalog is down, is unprotected until it can be.

## A second reader

Someone who had written none of this made 71 odd views with 45dc9e81, upgraded the cluster, and made each again. All were read before and after their tables gained columns and changed their order.
Two could not be bound. One was [a `GROUPING` of a qualified name](bugs/view-with-a-qualified-grouping-could-not-be-bound.md), which is mended. The other was [a query `TABLE s.t` whose columns are named with their table](bugs/view-of-a-table-query-could-not-be-bound.md), which is mended too.
One listed an older release's batch, which is refused with or without a view. The rest gave the same rows, also those over `predict`, which were bound at the cold start.

Models over two layers of views went on with the same 12,000 rows, and one old view that was restored by itself kept its meaning beside the changed tables. A filter through both layers gave the same plan, and read one split.
The changed expectations of `views-of-stars.sql` and `views.sql` are what the views meant when they were made. One lacked an `ORDER BY`.

## Tried by someone who did not write it

This concerns format 6.

| Trial | Result |
|---|---|
| 99 views over nested rows, arrays and maps, through `WITH`, joins, patterns, `PIVOT`, `NEAREST`, other views and `predict`, while all fields changed places and every row gained one | All kept their rows, except [in the query of a function's open input](bugs/view-took-fields-by-place-in-a-functions-input.md), which is mended |
| 61 such views made by 45dc9e81 and upgraded through bcc05fe3, 61 made by bcc05fe3, and 2,000 small ones, with all three nodes killed three times during the upgrade | The 122, and a sample of 100, gave the same rows. But the gateways [served before all were bound](bugs/gateway-served-before-its-views-were-bound.md), which is mended |
| The backups of both releases, restored, and the fields moved afterwards | The same rows |
| 27 large views: unions of 500 columns or 300 fields, lists of up to 8,000 rows, and 24 layers | Three that bcc05fe3's upgrade had left unreadable read again. [One no longer did](bugs/view-of-many-wide-rows-exceeds-the-planning-budget.md) |

`ColumnUses.handedOn` errs for `LATERAL (SELECT o.total a, i.total b FROM orders i)`, where Trino drops the origin of `a` and keeps that of `b`. Trino refuses each such subquery that we tried, so no answer was wrong.
Views in attached catalogs were not tried.
