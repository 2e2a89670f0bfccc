# What to believe of another program's Parquet

**The problem.** `weft load` decodes every page of a file. An attached folder skips by the file's indexes and statistics, and counts from its footer. So the two could give different rows, and did:
[a filter lost the pages in which Polars had a NaN](bugs/filter-lost-polars-pages-with-a-nan.md), and [joined files passed for their first](bugs/attached-folder-read-joined-files-as-the-first.md).

**How we looked for more.** We wrote 23 columns of awkward values in runs: NaN, both zeros, infinities, unsigned extremes, long texts beyond ASCII, negative decimals, times before 1970, rows and lists. Polars 1.44.2, pyarrow 25.0.0 and DuckDB 1.5.1
saved them in nine ways. For each file we compared each column's checksum and 186 filters between the attached folder and the loaded table. Without a filter, nothing ever differed.

| Filters that differ | DuckDB, 2 files | pyarrow, 3 files | Polars: default, small groups, small pages, streamed |
|---|--:|--:|--:|
| 45dc9e81 | 0 | 0 | 41, 41, 43, 41 |
| Without the index of pages | 0 | 0 | 0, 0, **5**, 0 |
| And without Polars' bounds of floating columns | 0, in the one that we ran again | 0, in two | 0, 0, 0, 0 |

**Our wrong guess** was that only the index was false. Polars also leaves a page with a NaN out of its row group's bounds. With its defaults, the numbers below a million with a NaN in sixth place get the minimum 116,508. For `x < 100`, Polars, DuckDB,
pyarrow and 45dc9e81 all find no row, and there are 99. That footer does not contradict itself, so only the writer's name gives it away.

## The index of pages

| Option | Verdict |
|---|---|
| Check each mark against its count of NULLs | Not built. A page with a NaN and a NULL passes that, so it takes the index of offsets too, and two more requests for each filtered chunk |
| Distrust it only where the statistics are distrusted | Not built. It would have passed the files above, but believes every other writer's index unseen |
| **Use none** | Built. Trino's Iceberg connector uses none either |

It costs lookups in sorted files that have such an index. In one of 4 million rows, in groups of a million, 30 lookups took a median of 315 ms (240 to 479) against 144 ms (78 to 306) on 45dc9e81. The two ran in turn, at a load of 55, so only the ratio means much.

## Statistics

`ForeignParquet.check` already stood before both connectors. It now also judges the statistics of the columns that a scan or a join filters by, and `ReaderTerms` has the connector ignore them in that file if one is not credible: crossed bounds, more NULLs than there
is room for, or floating bounds by Polars. We first judged every column that is read, which would have ended all skipping in most of Polars' files. A mend of Trino's predicate would do as well, but is tied to a private method.

A row group whose count of rows is not that of its values is refused both ways. An Iceberg table's manifests [may repeat Polars' bounds](#false-bounds-in-a-manifest).

## Joined files

A load searched all between the pages and the footer for a seam, which was too dear for each split of a scan. But the last footer of joined files leaves as many bytes unexplained as the earlier files have, and the seam lies that far from the start.
A file whose footer explains all its bytes, indexes and filters included, now costs no read. So the search has moved to where every file is opened. It also finds a last file that is longer than the first, whose seam lies before the end of its pages.

## What still differs

A folder refuses `time` and `uuid`, which Hive's types lack, and gives durations as text. It takes files with different columns, which a load refuses. None of these gives another value.

## A second reading

Someone who wrote none of this compared 16 filters, a join's among them, with the same conditions inside `count_if`. The files had 300,000 rows with NaN, both zeros and texts beyond ASCII, and came from Polars (also with small pages, and with the number in a row), pyarrow with an index of pages, DuckDB and fastparquet. In a folder none differed.

**The limit for Iceberg is real, and easily met.** PyIceberg's `add_files` copies Polars' false minimum into the manifest. `x < 100` then finds none of 99 rows, in Weft as in PyIceberg, while pyarrow's file gives all 99. The file is skipped before it is opened, and a manifest does not name its files' writer.
Such manifests have no counts of NaN, so a fix exists: distrust floating bounds that come without one. It would have to reach into Iceberg's planning, and would end skipping by such columns for other writers too. It has since been built, as the last section tells.

Loads of CSV that 45dc9e81 took now ask in cases where the first reading was right: a tab-separated file whose only fractions all have three places and lie between 1 and 1,000, a time such as `22:13-05:00` after a space, and a last row that begins with `sum`, even if it is the only row. Each message names its cure, and we left them.

`TERM` and `HUP` to `weft sql` gave the advice and cancelled the write. An interrupted `weft unload` left no file, but its query, which had yet to give a row, still ran a minute later.

## False bounds in a manifest

The plan was to believe floating bounds only beside a count of NaNs, since we took Weft's own writer to give one. That guess was wrong: Trino gives no counts for Parquet, and for ORC none that is zero, which a test showed when we had exempted only Parquet. The plain rule would have ended skipping by floating columns in Weft's own tables.
So a file with Weft's mark in its name is believed too, which also covers the tables that are already stored.

| Option | Verdict |
|---|---|
| Mend each user of bounds | There are at least four: Iceberg's evaluator, its index of deletions, the ranges that Trino gives a split for a join's filter, and the statistics. Trino's method is not given the counts |
| Read each file's footer while planning | It would name the writer, but costs the gateway a request for each file |
| Drop the bounds in `ManifestReader.open`, through which all of those read | Chosen |

We first spared a manifest that is read whole and without a filter, so that a rewrite would take no sound bounds from other engines. But `$partitions` then still gave the false minimum. So no read is spared, and a manifest that Weft rewrites lacks the doubtful bounds for every engine. The test registers a real file of Polars through Iceberg's Java library, with bounds and no counts. We did not run PyIceberg again, and have not measured what opening more footers costs.
