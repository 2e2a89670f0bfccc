# Trino's later fixes

The commits that the tables below name are Trino's, and are not in this repository.

An outside test found three kinds of wrong answer in 45dc9e81 by reading what Trino had fixed since 483: [draws](bugs/rules-repeated-merged-or-moved-a-draw.md), [a mean of decimals](bugs/mean-of-wide-decimals-lost-its-scale.md) and [a trimmed `CHAR`](bugs/trimmed-char-lost-its-spaces.md).
If three were found that way, more would be. [Our own searches](mending-trino.md) had compared 212,000 random statements with DuckDB, and had met none of those below.

## Upgrade or mend

| Option | What came of it |
|---|---|
| Trino 484 | Not to be had whole. Its `trino-main` needs the new `trino-json`, whose pom and jar we could not get from Maven Central, although the other parts that we asked for came. 485 was not there |
| Build that part from its source | Not tried. Nobody could then build Weft with Maven alone |
| Stay on 483, and mend each fault | Chosen. It is also the only way to the fixes after 484, among which are the worst below |

We first took the upgrade for a routine one. Its notes say otherwise, and whoever tries it again should plan for these:

- JSON becomes a type of its own that keeps the order of keys and their duplicates, and casts to and from it give other texts. We store JSON, hash it for the holdout, and sort its keys so that equal values are equal.
- Intervals get precisions, count microseconds, and have other names of types. `hour` of an interval and its products change.
- Booleans lie in blocks of bits, and the names of users keep their case in grants.
- A stored `TRANSFORM` must give what it gave. A mend can be switched off for an old version, but a change of Trino's own cannot, so each of these needs the old behaviour written anew.

## What was read

The log from 483 to f7cd6c16f99 has 1,898 commits to the engine, its interfaces and parser, the readers of Parquet and ORC, and the Iceberg connector. A search of their subjects for words such as "fix", "keep", "NaN" and "overflow" left 601, whose subjects were read, as were the notes of 484.
We read the messages of about 170 and the changes of about 65, and ran each plausible one on 45dc9e81. A search of the messages for "wrong" and "incorrect" added none.
The choice by subject is the weak step: a second reading of the same list found one more wrong answer (b2446244). The cures are our own, and mostly blunter than Trino's, since a mend can only wrap a method.

### Taken

An example of each was seen to go wrong before its cure, except for 00bf00f2 and 715f09a9, which were taken by reading.

| Trino's commits | What 45dc9e81 did | Bug |
|---|---|---|
| e4357fdb | The last five of 800,000 ids began at 199,999, under a `LEFT JOIN` with a `LIMIT` | [Partial limits](bugs/outer-limit-took-the-first-rows-of-each-file.md) |
| fc836c64, 5330b4c4 | `listagg` of 2,048 values had 1,024 | [Lists](bugs/listagg-dropped-its-last-values.md) |
| cc8db2ac, 5842dd2e, 715f09a9 | A join gave 0 rows of 1,000 | [Keys as filters](bugs/keys-with-null-filtered-a-joins-rows-away.md) |
| 82178c5e | A join gave 8,192 rows of 24,576 | [One key in a page](bugs/join-dropped-a-page-of-one-key.md) |
| 6b5460a0 | `count(*)` was 1 for 3 | [Mixed aggregates](bugs/plain-aggregate-covered-one-distinct-value.md) |
| 77beb873, 9188b375, b78ee912, 6678854c, 9fc83b5b | In Sydney, 5 October began on the 4th | [Zones](bugs/date-began-an-hour-off-when-the-clocks-changed.md) |
| 6abfd9c4, eadb76b2 | A join gave 1,199,596 rows of 1,200,000 | [Shared buffers](bugs/threads-shared-a-functions-buffer.md) |
| 7b66d788, e7a5bead, f0ab21e8, 038a561b, 3d3b3ec5, 00bf00f2, ea465e8b, 40e2c29a, 2ebde3a7 | Draws were repeated or merged | [Draws](bugs/rules-repeated-merged-or-moved-a-draw.md) |
| 7b793569, 92b3c653 | `avg` was 160 times too large | [Means](bugs/mean-of-wide-decimals-lost-its-scale.md) |
| 863ea350, 78bd43fa, 0cbe0b61 | A `CHAR` lost or gained spaces | [Spaces](bugs/trimmed-char-lost-its-spaces.md) |
| c6c0dfff, a6bdca3c, b2446244, f7f96515 | Frames had other rows | [Frames](bugs/frames-misread-their-offsets.md) |
| 716c46cc, 18ef9af2, b28715f9, be27a720, c62e10e8, fac8e963, 7a4f2afc, 2b1f66d6, 2824b780, 4d252f4d, 406d70b3, 991b26ea | The year 300000 was -284555 | [Far times](bugs/far-times-wrapped-round.md) |
| 0f806480, 7feba4a4, 17a50ed7 | Decoders gave other numbers. Their faults were seen in the decoders, and not in whole files | [Parquet](bugs/parquet-decoders-misread-rare-layouts.md) |
| 15db60bc, ec8a2e36, 87f58165, 40e845e3, 4bd0acaf, c8c40b05, c5a2e133, 3471a58c, 4ead139f, be7dc7cb, aa7a9d9c, 2ab7edde, cd15e254, 50c1d75f, b9673bed, 648af7eb, 01b12043, 4ec6ab04, 5d78e449 | Each is small | [The rest](bugs/small-wrong-answers-that-trino-had-fixed.md) |

### Left

| Trino's commits | Why |
|---|---|
| Many, such as 3316c6c2, 545918eb, 25ef234f, 708ed218, 85b0df58, 1c0deac0, 849b588b and bb8d8d1d | Their subjects name faults that we had already mended. Our tests of those pass; Trino's own examples were not all run |
| 470dc885, bdee9f3b, 55768d5b, 1ac2743e, 4b0e3bdf, and those about tiles, salting and shredded variants | They mend code that came after 483. We wrote a cure for 4b0e3bdf before we saw that 483 never deals out a cross join's rows, and removed it |
| 17cc0504, e754e25e, 6b3959d8, 234be372, 0b307099, b735b535, ea6ca09a, 282c649e, dd1a5d5b, ae6bc2eb, f0a86ffc, 4bff3c02, 8ba36014, and those about spatial joins and materialized views | They need what Weft lacks or has switched off: check constraints, pushed updates, answers from partitions, retries of tasks, index joins, Iceberg's page indexes, a reader's zone, RE2J, or ORC files that were not written for Iceberg |
| 6e31aa6b, 030b40e2, 89d09f46, ea2c3b66, edf3bc08, 8cb10ba2 | Our examples gave the right answer or an error |
| 9759300f, 2b2388f6, 882fe854, b0f50eb6, 4cb0e877 | Read, and not run. They need related dictionaries with different ids in one page, a decimal column over a file's plain integers, two numberings in one task (which our check of `MERGE` tells apart), 1,024 stages, or a connector that computes projections |
| ce45fd74, 40f3dda7 | A local time that comes twice is the later moment east of Greenwich, where a literal takes the earlier. Both are that time, and a change would move users' rows |
| 838ae886, e335dc13, 915bcaff, 3fc82158, 1d036632, and 484's changes to JSON | They choose another convention: NaN as the greatest `NUMBER`, the places of a negative `format_number`, ties, last bits and quotes |
| Part of 3ccaaa97 | `numeric_histogram` may merge other buckets near 1e308 |
| Those that turn one error into another, or mend a failure, such as 887ac8ad, eac613da and 2413bb9b | No answer is wrong. We took only the one that made every `OVERLAPS` of columns fail, which we met by chance |

## Draws

| Option | Why not, or why |
|---|---|
| Compute each draw in a projection of its own, so that the rules see only columns | A draw in a lambda, in a branch that guards it, or in an outer join's condition has no such place |
| Discard any rule's result that has another number of draws | Rules rightly drop dead branches, copy a filter into the branches of a union, and turn a sample into a draw. And a draw that moves keeps its number |
| Read each rule that copies, merges or moves an expression, and guard those that do not ask | Chosen. The script `chance` has about forty shapes, with shares that a second draw would change by 25 deviations or more |

Trying shapes found one that we did not see among Trino's fixes: avoiding a cross join moved a join's draw above later joins.
Two of our first examples could not fail. `1 BETWEEN r AND r` holds half the time for one toss and for two, so they now use values for which one draw gives all rows or none.

A subquery is not drawn anew for each outer row where Trino turns it into a join: its draws are made once for each of its own rows. Each outer row's value still has the right distribution, but outer rows with one key share it.
For 200 outer rows with two keys, `(SELECT max(random()) FROM s WHERE s.k = o.k)` gives 2 values here and 200 in DuckDB 1.5. This is a real difference, and it stays.
To draw for each pair, every projection would have to be moved above the join. To refuse would break the subqueries whose outer keys are unique, which are right. The usual way to pick a random partner, `ORDER BY random() LIMIT 1`, is refused already. A join with the draw above it gives one for each pair.

## Stored versions

A cure of a scalar function changes what an old version's `TRANSFORM` computes. Format 4 had met that with a flag and a test inside two mends. With about forty such mends, one would be forgotten.
So a mend names its format, and the agent itself calls the original on a thread that computes for an older version. The flag became the format's number.
Only the trimming and reversing of a `CHAR` change texts in many rows, and so the categories. They refuse `TRAIN` until a `REFIT`, as the casts of format 4 do. We took the others for a few rows of new data, [which was wrong](bugs/mended-functions-moved-held-out-rows.md).
The check is one look at a scoped value in each call. Its cost was not measured.

## A second reading

Someone who did not write the mends tried them.

| What was tried | What it showed |
|---|---|
| `DifferentialTest`, which had not been run | The cure of [one key in a page](bugs/join-dropped-a-page-of-one-key.md) made a join fail if that key was NULL. It hid the shortcut only after the partners had been looked up for it, and now hides it before |
| Six models that 45dc9e81 trained in Sydney, with `CHAR`s, zones, decimals, `NUMBER`s and `inverse_beta_cdf` in a query or a `TRANSFORM` | All predict the same bits. But [only changed texts refused `TRAIN`](bugs/mended-functions-moved-held-out-rows.md). Our first cure missed a cast in the query, since formulas skip widening casts |
| Twenty shapes of `UNNEST` that pad maps or rows (e7a4c723, a71ea8a2) | [Internal errors](bugs/padded-maps-and-rows-failed-inside.md), and only where one `UNNEST` feeds another |
| Nine folders of decimals: in 16 bytes, as binaries and integers in each delta encoding, and beside a file of plain integers | Eight give the right sums with and without filters. `BYTE_STREAM_SPLIT` is refused, as DuckDB refuses it |
| 4 million rows joined to 100 by `IS NOT DISTINCT FROM` | Without its filter the join compares all pairs: 4.7 and 5.4 s of CPU, against 0.08 and 0.14 s in 45dc9e81. The filter is back, and only a key with nothing but NULLs gives it up |
| A cosine of ordinary arrays | The cure read both arrays once more. It now looks at their first elements and at the result, and 490,000 pairs of 384 take 0.4 to 0.5 s, against 0.5 to 0.6 s in 45dc9e81, on a busy machine |
| `cosine_similarity` of maps, and `inverse_beta_cdf` | Maps are scaled as arrays are. The inverse halves the range of a double's bits 62 times. Of twelve known quantiles, five were right to eleven digits before, and all are now |
| The new code and tests beside Trino's fixes, by reading and by runs of six equal words | The beginning of a day and `$history` followed Trino's steps, and about twenty examples, three messages and a comment were Trino's or nearly so. They were written anew. What is still alike is a rule or a single call: the places of a quotient, the limits of the beta distribution, a clamp, and `BigInteger` for a padded decimal |

`FullHeapTest` used `beta_cdf` of 1e30 for a loop that never leaves a library, and that call is now refused. It nests very many of the slowest calls that are left, within one row. That is weaker, since the lambdas' own checkpoints can stop it too. [A second reader](promise-checks.md) agreed, and `CheckpointAgentTest` now stops the library's own loop.

## By their tests

The choice by subject had missed seven more, which an outside test of bcc05fe3 named: 2c102e84, 7759419f, cfceee1b, a691385f, 622b6962, edb47fc6 and dcefd2ba. All are taken.
To list the commits that touch tests of queries, functions or rules gave 330 subjects again, which is the same weak step. So a script took the SQL out of Trino's tests at 483 and at f7cd6c16f99, and we ran the 1,467 assertions that are new, with their values both as constants and as columns.

| Outcome | Assertions | What we made of them |
|---|---|---|
| The same answer | 787 | |
| Refused, or the expected value was | 428 | New syntax, functions and types of intervals |
| Another answer, or none of the expected error | 166 | Three faults: [routines](bugs/routine-got-the-code-of-another.md), [the last second](bugs/last-second-of-a-timestamp-wrapped-round.md), and `numeric_histogram` with extreme values or weights, which stays. We read up to seven of each test class. The others are 484's conventions for intervals, JSON and NaN, last bits, repeated local times, and rows with NULL under `ALL`, where we follow the standard |
| An internal error | 86 | We took [variants](bugs/variants-from-arrays-overran-their-room.md), which can also be wrong, and one cast. Most others are values far out of range. Four are ordinary and stay: a pattern with `ALL ROWS` over two names of one key (8429313a), a table function in a recursion (afd741ea), a subquery over both sides of an outer join (54595793), and a text with over fifteen digits of a second (8d256fbb) |

The script cannot run tests that build plans or pages in Java. For those we searched the commits' whole messages for words such as "wrong" and "lost", and read the beginnings of about a hundred. Two about Parquet's `VARIANT` in other engines' files (57e01928, 0d08ed36) were not run, and nor were the five above.
