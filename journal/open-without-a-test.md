# Open bugs without a test

Each of these still needs a test that is expected to fail, and then gets its file in [the list of bugs](bugs/README.md).

| Bug | Found by | What is known | Until it is fixed |
|---|---|---|---|
| Without a majority, writes can take over 55 s to fail, and listings over 40 s | [The checks of the promises](promise-checks.md) (N56, N57) | 40 s are promised. Not traced | |
| A gateway's memory grows through a night | [The long nights](testing.md#a-long-night) (N38, N39) | No night has passed | |
| `weft local start` once hung for minutes beside a running node that was away | An independent test of the catalog's fixes | It may be [the bug that was fixed afterwards](bugs/local-start-hung-beside-an-avoided-node.md) | |
| A drain does not ask whether the catalog can spare the node | Reading | `weft away` asks `Membership.catalogWaitsFor`, and `DrainNode` does not | Drain only while all other nodes are up |
| A full disk without kept files stops a node's start | Reading | | Free some room |
| The catalog stayed stopped in 70 of 70,000 simulated schedules with a resumed leader | [The witnesses' simulation](witnesses.md) (N105) | Seed 57273 now passes, although nothing was fixed for it | |
| In CSV, a quoted first column beside bare ones, `1e5` or `+5` beside `NaN`, and `[+1, +2]` can get an unexpected type | Our own tests of the loader | | Create the table first |
