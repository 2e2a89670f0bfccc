# What can be deleted

## The problem

The product should have under 200,000 lines, and had 213,370. That counts every line of the Java files in `src/main`, outside `testing`:

    git ls-files | grep '/src/main/.*\.java$' | grep -v ^testing | xargs cat | wc -l

About 144,000 of them are code. The rest are imports (27,500), blank lines (22,500) and comments (19,400).

## What we looked for

**Code that nothing reaches.** A throw-away program over the compiled classes followed calls from `main`, from annotated methods and from overrides of libraries' methods, and then from the test tools and the tests.
It does not see branches that are never taken. It found 44 methods that nothing calls, and 63 that only tests and their tools call.

| Found | Outcome |
|---|---|
| Most of the 44 | They are reached by name, from method handles and generated code, or are the members of annotations |
| `Membership.onChange`, with a thread on each node, and a comparison of all members on each worker after each change of the catalog | Deleted. One test listened, and now asks whether the node is alive |
| Shorter overloads for tests, of 3 to 12 lines each | Five that had few callers are deleted. The others would cost the tests more lines than they save |
| `Interpreter` and `KeyedState`, 240 lines, and `StandardNetwork.text` | Kept. The tests of four modules run them, the language's own among them, so a module for them would make a cycle. A test jar needs the tests compiled, which `./weft build` skips. We did not try one |
| `Store.discard`, with its call between nodes | Kept. Tests in three modules lose files with it, and would need a way to the holders' disks |

**Code that is written twice.** We compared all runs of five lines, without imports, comments and lone brackets, and with over 150 characters. No two files share more than ten such lines.
What is shared is mostly the signatures of Trino's interfaces. So it is with `MomentsState` and `ComomentsState`: Trino names a factory and a serializer by their classes, so each state needs its own.
One state for both would hold five sums for each group of a variance, in place of two.

**Switches for old behaviour.** Both that are left guard what no migration can compute.

- `exactHashes` says that an older release split a holdout by rounded values. No row may change sides, so training is refused where one would.
- `EarlierRelease` lets a stored version's `TRANSFORM` compute without later mends, so that it predicts what it did.

`AwayGate.isOperators` keeps its pattern. It decides from a request's first 8 kB, before the statement is admitted or parsed, and a wrong guess costs no write.

## The result

117 lines went, which leaves 213,253. **The target is missed, and no tidying will reach it.** Our guess that 22,000 new lines had left dead or copied code behind was wrong.

What could reach it removes a feature or is a redesign. The files with [mends](../sql/trino/README.md#mended-faults) have 9,600 lines, `sql/lake` has 10,700, and the shortcuts for small statements 3,250.

The manual went from 44,968 words to 43,553. About 950 words were internals, which moved to the design pages, and the rest had been said twice.
