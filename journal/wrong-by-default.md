# Wrong by default

**The problem.** After 19a2af73 the arithmetic and the commits were right, but a review that used Weft as a user would found 19 cases of wrong results under default settings, and the README admitted eight more losses, wrong answers and holes.
All were mended before any work on speed. Each decision has its own file, and each bug [its entry](bugs/README.md). This page has what was checked, and what it cost.

## What is left

- [A resumed gateway](bugs/gateway-resumed-from-memory-forgets-commits.md) can still undo a change with one gateway, or with under three workers. For gateways alone no rule can help. For the others one could, [at a price that we refused](witnesses.md#what-we-chose-not-to-have).
- [Old disks that all return at once](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) take away every copy of what was written meanwhile.
- A few honest first models are withheld as no better than a constant: one of claims with a Pareto tail, and one whose rare class was missing from its holdout.
- With features of an extremely heavy tail, the error was 0.17 and 0.52 where scikit-learn's network had 0.005 and 0.008. Like errors come from [values beyond the bounds](unseen-and-wild-values.md#extremely-heavy-tails).

## What it cost the main job

`weft bench desk --seed 38 --seconds 150` on eight cores of an idle virtual EPYC with AVX2, in turn. The figures are samples a second over the whole statement.

| Pair | 19a2af73 | b7e365ee | Ratio |
|---|--:|--:|--:|
| 1 | 1,526 | 2,053 | 1.35 |
| 2 | 1,989 | 1,957 | 0.98 |
| 3 | 1,667 | 1,619 | 0.97 |

The first run waited 27 s for its host, so its pair shows nothing. The other two suggest a cost of 2 to 3%, far less than runs of one commit differ. No run with AVX-512 was made.
The other costs are with their decisions: [counting copies](dealing-copies.md#what-it-gained-and-cost), [bounds](unseen-and-wild-values.md#what-it-costs), [one result](one-result.md#what-it-costs) and [witnesses](witnesses.md#measured).

## Outside scripts that a new default stops

Each is shown by a test of ours instead, which someone who wrote neither has compared with it. With only its set-up changed, each script holds.

| Script | Why it cannot run as it is | Our test |
|---|---|---|
| Nightly training with class weights | Its ninth night is 2.9% worse in the weighted loss and is rightly withheld, and it then scores without a version | `PublishingTest.withClassWeightsEachNightIsJudgedByTheWeightedLossOfAllItsRows` |
| F3, a holdout of repeated rows | Its rows have no signal, so its model is no better than a constant, and it scores without a version | `feed/repeated-rows.sql` |
| B14, a drained gateway that leads | It drains one of three machines without `--force` | `DrainedLeaderTest`. It was judged slightly weaker while it repeated `TRAIN` for 180 s. Like the script, it now sends one and waits 60 |

## What the second looks found

Someone who had not written it used each larger change for about half an hour, with faults. Every one of them found something that its author's tests had passed.

| Change | Found, and mended | Held |
|---|---|---|
| Witnesses | A new silent loss, when a gateway and two witnesses came back on old disks. A forgotten acknowledgement among five gateways. [A stall](witnesses.md) was only narrowed | Its runs are in its file |
| Iceberg's pointers | Two stale answers after another writer's commits. Old tables that were not adopted. Renamed copies that were deleted as orphans | 14,092 statements under 12 kills and pauses, and 28 histories of old tables |
| Kept files and mounts | A stale copy beneath a missing mount was served, and took a write. The checker and the store's simulation had become blind to early collection, so both also run with no retention | `weft faults --seed 904417` at the default retention, with 9 faults; recoveries from an old disk |
| Inputs | Our own bounds dropped a rare flag, and skipped honest large labels | 28 tables against scikit-learn; ONNX within 6e-7 |
| Loading | A blank name above numbers counted as proof of a header | 25 awkward files |

The suite then found that publishing by hand rewrote a version's record, which the simulation forbids. The tags now note that verdict instead. It also showed that a planted fault had come loose from a method that gained an argument.
A larger charge for each checkpoint had refused `weft faults` on small heaps, and is as it was again.

## The checks on the merged build

These ran on 67a988ca, all at once, at a load of up to 160. So few faults fitted, and the waits say little.

| Check | Outcome |
|---|---|
| The 19 cases | 18 hold, and the one with class weights stops as said above |
| The 161 older reproductions but H4 | 159 hold, and B14 and F3 stop as said above |
| The outside checker, seed 81457 | 7 faults and 8,626 statements. All 28 rules held |
| `weft faults`, seed 81458 | 3 wiped disks, 2 drains and a recovery, and 5,122 statements. All 22 were kept. It drew no kill of a gateway and no old disk |
| A newcomer, with the README and the tutorial | Added a node, undid a bad night and restored a table, each one link from the manual's index. Six pages were mended where they stumbled |

The reader of the changed tests left three objections. Two are met: the store's simulation now has its excuse for kept copies only with retention, and withdraws it once a file is repaired. This one is not:
`UpgradeTest` adds `mask_rate = 0` to what `SHOW CREATE MODEL` prints, and no longer compares the bits of `classifier`, whose NULLs get flags when it is fitted again.
