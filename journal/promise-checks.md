# Checking the promises again

After each batch of fixes, someone who did not write them checks [the promises](promises.md) with every node as its own process. Every run is recorded here, the bad ones too.
The runs before ad0d0f4c are in [the fault campaign](fault-campaign.md).

## After the first batch of fixes

Two checkers were used. `weft faults` is the project's own. *The outside checker* was written from the documents alone and is not in the repository: it has the 28 rules that [the promises](promises.md) name.
Each seed was new and ran once. The machine had 32 cores and was shared with other work; the first four runs began on eight of them, two runs at a time.

| Commit | Run | Seed | Faults | Statements | Load average | Outcome |
|---|---|--:|---|--:|---|---|
| 559740a | The outside checker, 5 nodes, 500 s | 70701 | 14: 4 cut links, 2 spells of resets, 2 kills (one of the leader), a kill, a pause and a deaf node at a commit, a closed port, a node cut off, a split | 5,117, of which 3,121 confirmed | 63-269 | All 28 rules held. One misleading error, see below |
| 559740a | `weft faults --nodes 5 --seconds 270 --iterations 200 --chores --releases --backups`, kinds A | 70711 | 5: flipped-files 2, flipped-catalog, full-disk, power-loss-all | 3,037, of which 781 failed | 63-269 | All 22 kept |
| 0e4a7eb | The outside checker with a single gateway, 4 nodes, 260 s | 70703 | 16: 4 spells of resets and 2 cut links; of the gateway 3 kills, 3 pauses, 2 deaf spells, a cut and a slow disk | 3,941, of which only 500 confirmed | 148-225 | All 28 held |
| 0e4a7eb | `weft faults --nodes 5 --seconds 300 --iterations 100 --chores`, kinds B | 70712 | 7: drain 2, failing-disk 2, hostile-clients 2, wiped-disk | 3,264, of which 808 failed | 148-225 | All 22 kept |
| 1dab283 | The outside checker, 5 nodes, 400 s | 70702 | 16: 4 cut links, all nodes killed, a kill, a pause, a cut and a deaf node at a commit, a pause, 2 nodes cut off (one the leader), a split, a closed port, resets, a slow disk | 7,244, of which 3,125 confirmed | 132-198 | All 28 held |
| 1dab283 | `weft faults --nodes 4 --seconds 220 --iterations 100 --storms 0 --kinds old-disk,recover,recover-behind` | 70713 | 4: old-disk 2, recover, recover-behind | 2,992, of which 1,135 failed | 132-194 | All 22 kept |
| 1dab283 | `weft faults --nodes 4 --seconds 130 --iterations 100 --storms 0 --kinds failed-writes-all,failed-syncs-all,failed-syncs,full-disk-election,failing-disk-leader` | 70714 | 5: failed-syncs-all 2, failed-syncs, full-disk-election, failing-disk-leader | 1,452, of which 281 failed | 75-142 | All 22 kept |

Every node had 1536 MB. The kinds were, for A: `full-disk,failing-disk,full-disk-leader,failing-disk-leader,failed-writes,failed-writes-all,failed-syncs,failed-syncs-all,full-disk-election,flipped-files,flipped-catalog,wiped-disk,old-disk,power-loss,power-loss-all`.
For B: `drain,recover,recover-behind,wiped-disk,old-disk,hostile-clients,failing-disk`. Neither checker offers a single gateway, so that run used a copy of the outside checker with two lines changed: the number of gateways, and whose log it watches to aim at a commit.

**These runs are thin.** At this load a restarted node took up to two minutes to serve, and the checkers wait for that, so they drew few faults. Most statements that failed never reached a gateway, because it was down.
The outside checker drew no empty or old disk and no long pause, and `weft faults` no failed writes and no loss of power on a single node. No run used `--guarded`, so the rule on grants had nothing to judge, and only seed 70711 had releases and backups.
The single gateway never lost or damaged its disk. The promises that are marked "not checked" in the list were checked only as far as a rule of `weft faults` covers them.

The outside checker does not send `SETTLE WRITES` before it looks for a write whose outcome is unknown. Its rule on such looks held all the same, but in only 22 checks, and that statement itself was not checked.

**Reading the errors** in the outside checker's records showed one bug that no rule judges: [a read of a dropped model's tag was told to name a number](bugs/tag-of-a-dropped-model.md). It is fixed in 1dab283.
An export of a model that does not exist was [answered with HTTP 500](bugs/export-of-a-missing-model-answered-500.md), which is mended too.
One thing was left as it is, since its message is right. A file out of reach, or too few machines for a new one, has the error name `GENERIC_INTERNAL_ERROR`.

**The targets for speed were missed,** and these runs cannot tell whether they hold on a quiet machine.

| Seed | Fault | Wait | Cause |
|---|---|---|---|
| 70711 | `flipped-files` | 15.1 s without a read | Not traced |
| 70703 | Two kills and a pause of the only gateway | 65, 140 and 110 s until a commit was seen | The gateway took 23 to 31 s to start, and further faults, among them another kill, fell into these waits. Not traced beyond that |

After storms, recoveries and the loss of all power, a commit took up to 65 s and a read up to 142 s, which includes the wait at gateways that were starting.

### The reproductions

All 162 reproductions of the outside check ran once on f3b74ef, eleven at a time beside the test suite, at a load of 70 to 200. 161 held, and none was undecided.
The one that is still broken is H4, [a restart while a gateway is down](bugs/restart-with-a-gateway-down-stops-the-catalog.md). J2 went back to ad0d0f4c in this run, and to 93ebad7 in an earlier one.
C9, G20, H1, H3, I1, J1 and J3 depend on timing, so their passing proves little. The last fixes of attached catalogs, of full heaps and of `weft unload` came after that commit.

The suite failed twice on the way, apart from mistakes in new tests. Two planted bugs no longer fitted the code around them. And at a load of 200, the nodes of `GuardedClusterTest` were
still starting after the three minutes that it allows; its limit is unchanged.
