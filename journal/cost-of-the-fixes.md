# What the fixes since 377fade0 cost

Each bug's file names its own cost. This page has the sum, as timed.

## 70d82ad7 against 377fade0

The two ran in turn, three times each, on eight cores of an EPYC machine that did nothing else:

    weft bench desk --seconds 30 --seed 1
    weft bench analysts --scale 0.1 --seconds 25 --warm-up 15 --rate 20 --seed 1
    weft bench appends --appends 400 --seed 1

| | 377fade0 | 70d82ad7 |
|---|---|---|
| `desk`, steady samples a second | 2,656, 3,128, 2,987 | 2,688, 2,628, 1,958 |
| `analysts`, training alone, samples a second | 7,433, 7,868, 6,842 | 6,461, 6,456, 7,014 |
| `appends`, seconds for all | 18, 19, 18 | 18, 19, 20 |
| `appends`, a lookup at rest, ms | 29.0, 28.4, 31.7 | 29.2, 27.2, 32.6 |
| `appends`, a scan at rest, ms | 159, 176, 160 | 155, 153, 166 |

Appends, lookups and scans cost what they did. Both medians of training are 12 to 13% lower, and just outside the old range. We know of no fix that should do that, and runs of half a minute
differ by as much among themselves, so it is neither shown nor ruled out. The rate of `analysts` was badly chosen: it overloaded both builds, and says nothing of their latencies.

## ae213a6a against 377fade0

To settle that, `weft bench desk --seconds 90 --seed 1` ran in the same way.

| Samples a second | 377fade0 | ae213a6a |
|---|---|---|
| Steady | 2,918, 2,961, 3,281 | 3,364, 3,054, 3,349 |
| The whole statement | 2,313, 2,488, 2,966 | 3,080, 2,703, 3,111 |

The ranges overlap, and the loss did not show again. Lookups were not timed.

## 1b71c9bb against 377fade0

`weft bench desk --seconds 45 --seed 1` and `weft bench appends --appends 200 --seed 1` ran in the same way.

| | 377fade0 | 1b71c9bb |
|---|---|---|
| `desk`, steady samples a second | 2,454, 2,482, 3,642 | 2,945, 2,647, 2,984 |
| `desk`, the whole statement | 1,768, 1,947, 3,111 | 2,425, 2,121, 2,273 |
| A lookup at rest, ms | 37.1, 34.1, 35.4 | 28.5, 33.8, 27.1 |
| A lookup beside appends, ms | 47.5, 41.3, 40.7 | 42.8, 32.3, 34.3 |
| A scan at rest, ms | 189, 162, 168 | 196, 182, 157 |

Nothing became slower by more than the runs differ. We claim no gain either, since the host kept the first run waiting.
This build lacks the jury of three, which makes the only gateway of three workers wait for two of them in each statement. That was not timed, nor was the check of CSV for a second header.
