# Recorded runs

Each file here is one run, with its commit, command, seed, machines and every figure. `weft bench ... --results journal/runs` writes such a file,
and `weft bench report journal/runs` makes this page and its picture from them, so do not edit either by hand.
[The benchmarks](../../docs/benchmarks.md) explain the figures, and [real machines](../runs-on-real-machines.md) discusses the runs on clusters.

![Goodput on each cluster](scaling.svg)

| Machines | Program | Commit | Samples a second, in each run | Over that before, on the same machines |
| --- | --- | --- | --- | --- |
| 25 machines of one core | mixed | 38843a5 | 845 |  |
| 25 machines of four cores | before | 93ebad7 | 2,220; 2,319; 2,627 |  |
| 25 machines of four cores | mixed | 38843a5 | 3,175; 3,194; 3,219 | 1.37; 1.22; 1.45 |
| 100 machines of one core | before | 93ebad7 | 556; 563; 569 |  |
| 100 machines of one core | mixed | 38843a5 | 692; 694; 723 | 1.25; 1.22; 1.28 |
| 400 machines of one core | before | 93ebad7 | 419 |  |
| 400 machines of one core | mixed | 38843a5 | 560 | 1.34 |

## `desk` on eight cores of a virtual AMD EPYC with AVX2, which ran nothing else

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-08 14:42:42](20270108T144242-desk-19a2af7.json) | 19a2af7 | float32 | 150 | 1,526 | 62.8% |  | 1,675 | 68.9% | 1.88 | 0.21 | 0.28 | 0.07 | 0.43 |  |
| [2027-01-08 14:46:19](20270108T144619-desk-b7e365e.json) | b7e365e | float32 | 152 | 2,053 | 71.7% |  | 2,205 | 77.0% | 1.52 | 0.14 | 0.15 | 0.04 | 0.43 |  |
| [2027-01-08 14:49:46](20270108T144946-desk-19a2af7.json) | 19a2af7 | float32 | 150 | 1,989 | 66.9% |  | 2,095 | 70.5% | 1.55 | 0.15 | 0.21 | 0.05 | 0.43 |  |
| [2027-01-08 14:53:15](20270108T145315-desk-b7e365e.json) | b7e365e | float32 | 151 | 1,957 | 65.4% |  | 1,993 | 66.6% | 1.60 | 0.15 | 0.22 | 0.08 | 0.43 |  |
| [2027-01-08 14:56:48](20270108T145648-desk-19a2af7.json) | 19a2af7 | float32 | 150 | 1,667 | 58.0% |  | 1,757 | 61.1% | 1.73 | 0.17 | 0.36 | 0.08 | 0.43 |  |
| [2027-01-08 15:00:24](20270108T150024-desk-b7e365e.json) | b7e365e | float32 | 152 | 1,619 | 58.2% |  | 1,701 | 61.1% | 1.77 | 0.18 | 0.39 | 0.08 | 0.43 |  |

## `desk` on eight cores of a virtual Xeon with AVX-512, whose other 24 cores were overloaded

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 06:51:28](20270105T065128-desk-d7ac12f.json) | d7ac12f | float32 | 101 | 3,215 | 84.1% |  | 3,731 | 97.6% | 0.88 | 0.11 | 0.08 | 0.03 | 0.43 | `--megabytes 40 --peers DDP` |
| [2027-01-05 07:05:11](20270105T070511-desk-d7ac12f.json) | d7ac12f | float32 | 100 | 3,351 | 68.8% |  | 3,511 | 72.1% | 0.90 | 0.11 | 0.11 | 0.05 | 0.44 | `--megabytes 40 --peers DDP` |
| [2027-01-05 07:16:56](20270105T071656-desk-d7ac12f.json) | d7ac12f | float32 | 101 | 3,333 | 68.7% |  | 3,585 | 73.9% | 0.90 | 0.11 | 0.10 | 0.04 | 0.43 | `--megabytes 40 --peers DDP` |

## `desk` on eight cores of an idle virtual AMD EPYC with AVX2

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 07:26:29](20270105T072629-desk-acbd74b.json) | acbd74b | float32 | 241 | 2,009 | 68.6% |  | 2,047 | 69.9% | 1.60 | 0.16 | 0.21 | 0.03 | 0.44 | `--peers DDP` |
| [2027-01-05 07:33:51](20270105T073351-desk-acbd74b.json) | acbd74b | float32 | 241 | 2,094 | 70.2% |  | 2,201 | 73.8% | 1.54 | 0.15 | 0.13 | 0.04 | 0.44 | `--peers DDP` |
| [2027-01-05 07:42:30](20270105T074230-desk-acbd74b.json) | acbd74b | float32 | 241 | 1,976 | 67.1% |  | 2,107 | 71.5% | 1.58 | 0.15 | 0.16 | 0.06 | 0.43 | `--peers DDP` |

## `desk` on one virtual machine of eight AMD EPYC cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 03:59:32](20270105T035932-desk-f81ab47-seed21-sgd.json) | f81ab47 | float32 | 784 | 2,090 | 38.6% |  | 2,200 | 40.6% | 1.02 | 0.33 | 0.44 | 0.07 | 0.45 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:00:31](20270105T040031-desk-f81ab47-seed22-adam.json) | f81ab47 | float32 | 847 | 1,934 | 36.9% |  | 2,018 | 38.5% | 1.06 | 0.38 | 0.50 | 0.08 | 0.45 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:00:42](20270105T040042-desk-f81ab47-seed21-adam.json) | f81ab47 | float32 | 857 | 1,911 | 42.8% |  | 1,992 | 44.6% | 1.08 | 0.38 | 0.51 | 0.08 | 0.46 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:00:46](20270105T040046-desk-f81ab47-seed22-sgd.json) | f81ab47 | float32 | 858 | 1,911 | 42.0% |  | 1,978 | 43.4% | 1.11 | 0.37 | 0.54 | 0.06 | 0.44 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:02:21](20270105T040221-desk-f81ab47-seed23-sgd.json) | f81ab47 | float32 | 940 | 1,744 | 47.1% |  | 1,829 | 49.4% | 1.20 | 0.42 | 0.55 | 0.07 | 0.44 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:02:41](20270105T040241-desk-f81ab47-seed23-adam.json) | f81ab47 | float32 | 969 | 1,692 | 35.4% |  | 1,762 | 36.9% | 1.20 | 0.46 | 0.59 | 0.07 | 0.47 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:14:56](20270105T041456-desk-f81ab47-seed22-adam.json) | f81ab47 | mixed | 801 | 2,047 | 39.8% |  | 2,058 | 40.0% | 1.03 | 0.38 | 0.51 | 0.07 | 0.46 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:15:43](20270105T041543-desk-f81ab47-seed22-sgd.json) | f81ab47 | mixed | 827 | 1,980 | 42.8% |  | 2,035 | 43.9% | 1.07 | 0.37 | 0.53 | 0.04 | 0.45 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:16:07](20270105T041607-desk-f81ab47-seed21-adam.json) | f81ab47 | mixed | 854 | 1,917 | 41.2% |  | 2,038 | 43.8% | 1.04 | 0.37 | 0.55 | 0.05 | 0.45 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:17:03](20270105T041703-desk-f81ab47-seed21-sgd.json) | f81ab47 | mixed | 968 | 1,692 | 43.3% |  | 1,755 | 44.9% | 1.18 | 0.44 | 0.65 | 0.06 | 0.44 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:18:31](20270105T041831-desk-f81ab47-seed23-sgd.json) | f81ab47 | mixed | 899 | 1,823 | 47.1% |  | 1,895 | 49.0% | 1.16 | 0.40 | 0.56 | 0.05 | 0.44 | `--optimizer sgd --with "holdout = 0.02" --with "validate_every = 10"` |
| [2027-01-05 04:19:17](20270105T041917-desk-f81ab47-seed23-adam.json) | f81ab47 | mixed | 915 | 1,791 | 47.7% |  | 1,881 | 50.1% | 1.12 | 0.40 | 0.60 | 0.06 | 0.47 | `--optimizer adam --with "holdout = 0.02" --with "validate_every = 10"` |

## `full` on 400 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of eight cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:20:12](20270105T082012-full-93ebad7.json) | 93ebad7 | float32 | 254 | 419 | 24.2% |  | 454 | 26.2% |  |  |  |  | 99.92 |  |
| [2027-01-05 08:28:08](20270105T082808-full-38843a5.json) | 38843a5 | mixed | 249 | 560 | 32.3% |  | 618 | 35.7% | 6.11 | 2.58 | 3.34 | 1.42 | 45.12 |  |

## `full` on 50 machines of eight Zen 5 cores, eight nodes on each

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-08 19:40:02](20270108T194002-full-cd8e06d.json) | cd8e06d | int8 | 255 | 1,253 | 70.7% | 17.8% | 1,527 | 86.2% | 1.79 | 0.81 | 1.52 | 1.28 | 29.84 | `--precision=int8 --seed=3921 --seconds=240 --peak=63800 --peak-int8=254000` |
| [2027-01-08 19:46:14](20270108T194614-full-19a2af7.json) | 19a2af7 | mixed | 248 | 628 | 35.5% |  | 701 | 39.5% | 5.46 | 1.38 | 3.74 | 1.33 | 45.49 | `--precision=mixed --seed=3921 --seconds=240 --peak=63800` |

## `quarter` on 100 virtual machines of one AMD EPYC core and 4 GiB, and one gateway of eight cores (set A)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:01:55](20270105T080155-quarter-93ebad7.json) | 93ebad7 | float32 | 247 | 563 | 33.0% |  | 611 | 35.8% |  |  |  |  | 22.29 |  |
| [2027-01-05 08:08:46](20270105T080846-quarter-38843a5.json) | 38843a5 | mixed | 249 | 723 | 42.4% |  | 787 | 46.2% | 5.97 | 2.18 | 2.05 | 0.31 | 10.02 |  |

## `quarter` on 100 virtual machines of one AMD EPYC core and 4 GiB, and one gateway of eight cores (set B)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:02:07](20270105T080207-quarter-38843a5.json) | 38843a5 | mixed | 248 | 694 | 41.2% |  | 766 | 45.5% | 6.05 | 2.24 | 2.23 | 0.21 | 9.98 |  |
| [2027-01-05 08:08:32](20270105T080832-quarter-93ebad7.json) | 93ebad7 | float32 | 245 | 569 | 33.8% |  | 610 | 36.2% |  |  |  |  | 22.89 |  |

## `quarter` on 100 virtual machines of one AMD EPYC core and 4 GiB, and one gateway of eight cores (set C)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:02:09](20270105T080209-quarter-38843a5.json) | 38843a5 | mixed | 249 | 692 | 41.8% |  | 759 | 45.8% | 6.07 | 2.29 | 2.29 | 0.18 | 9.97 |  |
| [2027-01-05 08:08:35](20270105T080835-quarter-93ebad7.json) | 93ebad7 | float32 | 251 | 556 | 33.5% |  | 607 | 36.6% |  |  |  |  | 23.15 |  |

## `quarter` on 100 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of four cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 03:50:51](20270105T035051-quarter-93ebad7.json) | 93ebad7 | float32 | 249 | 494 | 28.8% |  | 536 | 31.2% |  |  |  |  | 22.23 |  |
| [2027-01-05 03:57:06](20270105T035706-quarter-f81ab47.json) | f81ab47 | mixed | 243 | 607 | 36.4% |  | 672 | 40.3% | 5.96 | 2.81 | 2.68 | 0.97 | 9.96 |  |
| [2027-01-05 04:03:07](20270105T040307-quarter-f81ab47.json) | f81ab47 | float32 | 244 | 503 | 30.7% |  | 558 | 34.1% | 6.31 | 4.09 | 2.96 | 1.55 | 22.09 |  |
| [2027-01-05 04:08:58](20270105T040858-quarter-f81ab47.json) | f81ab47 | mixed | 252 | 617 | 38.1% |  | 667 | 41.3% | 5.98 | 2.80 | 2.60 | 0.93 | 9.94 |  |
| [2027-01-05 04:14:40](20270105T041440-quarter-93ebad7.json) | 93ebad7 | float32 | 251 | 490 | 30.2% |  | 540 | 33.3% |  |  |  |  | 22.55 |  |
| [2027-01-05 04:20:36](20270105T042036-quarter-f81ab47.json) | f81ab47 | float32 | 258 | 476 | 29.1% |  | 504 | 30.8% | 6.38 | 4.42 | 4.83 | 0.68 | 22.11 |  |
| [2027-01-05 04:26:10](20270105T042610-quarter-f81ab47.json) | f81ab47 | float32 | 247 | 497 | 31.4% |  | 534 | 33.7% | 6.63 | 4.47 | 3.06 | 1.20 | 22.12 |  |
| [2027-01-05 04:31:51](20270105T043151-quarter-93ebad7.json) | 93ebad7 | float32 | 251 | 457 | 28.9% |  | 482 | 30.5% |  |  |  |  | 23.18 |  |
| [2027-01-05 04:37:42](20270105T043742-quarter-f81ab47.json) | f81ab47 | mixed | 244 | 603 | 38.0% |  | 648 | 40.8% | 6.26 | 3.02 | 2.58 | 0.74 | 10.01 |  |

## `quarter` on 13 machines of eight Zen 5 EPYC cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-08 18:01:59](20270108T180159-quarter-785a5d5.json) | 785a5d5 | int8 | 244 | 1,944 | 109.7% |  | 2,086 | 117.7% | 1.86 | 0.83 | 0.91 | 0.32 | 6.72 | `--precision=int8 --seed=3911 --seconds=240 --peak=15950` |
| [2027-01-08 18:07:53](20270108T180753-quarter-19a2af7.json) | 19a2af7 | mixed | 246 | 900 | 50.8% |  | 951 | 53.7% | 5.52 | 1.26 | 1.70 | 0.12 | 10.02 | `--precision=mixed --seed=3911 --seconds=240 --peak=15950` |
| [2027-01-08 18:13:58](20270108T181358-quarter-785a5d5.json) | 785a5d5 | int8 | 243 | 1,957 | 110.4% |  | 2,149 | 121.3% | 1.84 | 0.79 | 0.89 | 0.29 | 6.81 | `--precision=int8 --seed=3912 --seconds=240 --peak=15950` |
| [2027-01-08 18:20:08](20270108T182008-quarter-19a2af7.json) | 19a2af7 | mixed | 249 | 854 | 48.2% |  | 953 | 53.8% | 5.56 | 1.27 | 1.64 | 0.13 | 9.96 | `--precision=mixed --seed=3912 --seconds=240 --peak=15950` |
| [2027-01-08 18:26:15](20270108T182615-quarter-785a5d5.json) | 785a5d5 | int8 | 246 | 1,832 | 103.4% |  | 2,133 | 120.4% | 1.80 | 0.79 | 0.90 | 0.36 | 7.13 | `--precision=int8 --seed=3913 --seconds=240 --peak=15950` |
| [2027-01-08 18:32:13](20270108T183213-quarter-19a2af7.json) | 19a2af7 | mixed | 244 | 872 | 49.2% |  | 977 | 55.1% | 5.44 | 1.19 | 1.60 | 0.18 | 9.97 | `--precision=mixed --seed=3913 --seconds=240 --peak=15950` |

## `rack` on 13 machines of eight Zen 5 EPYC cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-08 18:01:40](20270108T180140-rack-785a5d5.json) | 785a5d5 | int8 | 243 | 7,047 | 97.5% |  | 7,722 | 106.8% | 0.50 | 0.21 | 0.17 | 0.20 | 1.45 | `--precision=int8 --seed=3911 --seconds=240 --peak=16270` |
| [2027-01-08 18:07:27](20270108T180727-rack-19a2af7.json) | 19a2af7 | mixed | 243 | 4,086 | 56.5% |  | 4,315 | 59.7% | 1.29 | 0.27 | 0.27 | 0.06 | 2.26 | `--precision=mixed --seed=3911 --seconds=240 --peak=16270` |
| [2027-01-08 18:13:34](20270108T181334-rack-785a5d5.json) | 785a5d5 | int8 | 242 | 7,215 | 99.8% |  | 7,970 | 110.2% | 0.49 | 0.21 | 0.19 | 0.17 | 1.49 | `--precision=int8 --seed=3912 --seconds=240 --peak=16270` |
| [2027-01-08 18:19:44](20270108T181944-rack-19a2af7.json) | 19a2af7 | mixed | 242 | 3,958 | 54.7% |  | 4,093 | 56.6% | 1.30 | 0.29 | 0.35 | 0.06 | 2.22 | `--precision=mixed --seed=3912 --seconds=240 --peak=16270` |
| [2027-01-08 18:25:47](20270108T182547-rack-785a5d5.json) | 785a5d5 | int8 | 242 | 7,146 | 98.8% |  | 7,616 | 105.3% | 0.51 | 0.22 | 0.19 | 0.19 | 1.44 | `--precision=int8 --seed=3913 --seconds=240 --peak=16270` |
| [2027-01-08 18:31:48](20270108T183148-rack-19a2af7.json) | 19a2af7 | mixed | 243 | 3,578 | 49.5% |  | 3,755 | 51.9% | 1.29 | 0.29 | 0.38 | 0.23 | 2.24 | `--precision=mixed --seed=3913 --seconds=240 --peak=16270` |

## `rack` on 25 virtual machines of four AMD EPYC cores and 16 GiB, and one gateway of four cores (set A)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:01:22](20270105T080122-rack-93ebad7.json) | 93ebad7 | float32 | 244 | 2,319 | 36.5% |  | 2,503 | 39.4% |  |  |  |  | 5.16 |  |
| [2027-01-05 08:08:06](20270105T080806-rack-38843a5.json) | 38843a5 | mixed | 243 | 3,175 | 50.0% |  | 3,343 | 52.6% | 1.60 | 0.41 | 0.32 | 0.12 | 2.26 |  |

## `rack` on 25 virtual machines of four AMD EPYC cores and 16 GiB, and one gateway of four cores (set B)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:01:24](20270105T080124-rack-38843a5.json) | 38843a5 | mixed | 244 | 3,194 | 52.2% |  | 3,346 | 54.7% | 1.65 | 0.42 | 0.29 | 0.08 | 2.20 |  |
| [2027-01-05 08:07:55](20270105T080755-rack-93ebad7.json) | 93ebad7 | float32 | 243 | 2,627 | 42.9% |  | 2,754 | 45.0% |  |  |  |  | 5.01 |  |

## `rack` on 25 virtual machines of four AMD EPYC cores and 16 GiB, and one gateway of four cores (set C)

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 08:01:21](20270105T080121-rack-38843a5.json) | 38843a5 | mixed | 242 | 3,219 | 52.0% |  | 3,426 | 55.4% | 1.61 | 0.40 | 0.31 | 0.07 | 2.26 |  |
| [2027-01-05 08:08:04](20270105T080804-rack-93ebad7.json) | 93ebad7 | float32 | 244 | 2,220 | 35.9% |  | 2,353 | 38.0% |  |  |  |  | 4.96 |  |

## `rack` on 25 virtual machines of four AMD EPYC cores and 16 GiB, and three gateways of four cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 03:50:22](20270105T035022-rack-93ebad7.json) | 93ebad7 | float32 | 243 | 2,362 | 35.0% |  | 2,508 | 37.2% |  |  |  |  | 5.02 |  |
| [2027-01-05 03:56:24](20270105T035624-rack-f81ab47.json) | f81ab47 | mixed | 241 | 3,227 | 46.1% |  | 3,408 | 48.7% | 1.46 | 0.47 | 0.33 | 0.16 | 2.37 |  |
| [2027-01-05 04:02:36](20270105T040236-rack-f81ab47.json) | f81ab47 | float32 | 244 | 2,517 | 38.6% |  | 2,656 | 40.7% | 1.60 | 0.73 | 0.41 | 0.34 | 4.80 |  |
| [2027-01-05 04:08:17](20270105T040817-rack-f81ab47.json) | f81ab47 | mixed | 242 | 3,182 | 50.1% |  | 3,315 | 52.2% | 1.56 | 0.52 | 0.31 | 0.08 | 2.33 |  |
| [2027-01-05 04:14:07](20270105T041407-rack-93ebad7.json) | 93ebad7 | float32 | 243 | 2,194 | 33.9% |  | 2,635 | 40.7% |  |  |  |  | 4.88 |  |
| [2027-01-05 04:19:51](20270105T041951-rack-f81ab47.json) | f81ab47 | float32 | 244 | 2,351 | 36.1% |  | 2,483 | 38.1% | 1.66 | 0.74 | 0.50 | 0.39 | 4.97 |  |
| [2027-01-05 04:25:34](20270105T042534-rack-f81ab47.json) | f81ab47 | float32 | 244 | 2,384 | 38.7% |  | 2,496 | 40.5% | 1.68 | 0.72 | 0.56 | 0.32 | 4.76 |  |
| [2027-01-05 04:31:21](20270105T043121-rack-93ebad7.json) | 93ebad7 | float32 | 244 | 2,419 | 38.7% |  | 2,563 | 41.0% |  |  |  |  | 5.09 |  |
| [2027-01-05 04:37:02](20270105T043702-rack-f81ab47.json) | f81ab47 | mixed | 241 | 3,095 | 48.5% |  | 3,224 | 50.5% | 1.53 | 0.49 | 0.32 | 0.20 | 2.26 |  |

## `rack` on 25 virtual machines of one AMD EPYC core and 4 GiB, and one gateway of four cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 06:42:49](20270105T064249-rack-3ea9cde.json) | 3ea9cde | float32 | 371 | 442 | 22.8% |  | 495 | 25.6% | 5.92 | 3.30 | 3.07 | 4.27 | 6.39 | `--terms 96 --with embedding_size=256 --model vectors --explain` |
| [2027-01-05 08:02:13](20270105T080213-rack-38843a5.json) | 38843a5 | mixed | 204 | 724 | 42.7% |  | 835 | 49.2% | 5.78 | 2.07 | 1.84 | 0.13 | 2.23 |  |
| [2027-01-05 08:07:40](20270105T080740-rack-38843a5.json) | 38843a5 | mixed | 212 | 426 | 25.1% |  | 731 | 43.1% | 6.10 | 2.93 | 1.82 | 0.67 | 3.39 | `--with "residual = true"` |
| [2027-01-05 08:13:49](20270105T081349-rack-38843a5.json) | 38843a5 | mixed | 910 | 747 | 44.4% |  | 829 | 49.2% | 5.58 | 1.85 | 2.10 | 0.40 | 2.24 | A worker was killed every five minutes, and started again 20 s later. |
| [2027-01-05 08:14:12](20270105T081412-rack-38843a5.json) | 38843a5 | mixed | 210 | 429 | 25.3% |  | 703 | 41.4% | 5.66 | 2.55 | 2.43 | 0.86 | 3.24 | `--with "residual = true"` |
| [2027-01-05 08:18:35](20270105T081835-rack-38843a5.json) | 38843a5 | mixed | 206 | 833 | 49.1% |  | 923 | 54.3% | 5.45 | 1.70 | 1.80 | 0.08 | 2.21 |  |
| [2027-01-05 08:22:19](20270105T082219-rack-38843a5.json) | 38843a5 | mixed | 208 | 708 | 41.7% |  | 742 | 43.7% | 5.74 | 2.16 | 2.52 | 0.61 | 3.18 | `--with "residual = true"` |
| [2027-01-05 08:25:56](20270105T082556-rack-38843a5.json) | 38843a5 | mixed | 205 | 801 | 47.1% |  | 862 | 50.7% | 5.61 | 1.72 | 2.01 | 0.13 | 2.26 |  |
| [2027-01-05 08:31:33](20270105T083133-rack-38843a5.json) | 38843a5 | mixed | 902 | 845 | 50.2% |  | 850 | 50.5% | 5.83 | 1.61 | 2.22 | -0.02 | 2.13 |  |

## `rack` on 25 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of four cores

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 03:56:51](20270105T035651-rack-f81ab47.json) | f81ab47 | mixed | 247 | 762 | 43.1% |  | 804 | 45.4% | 5.34 | 2.27 | 1.82 | 0.66 | 2.29 |  |
| [2027-01-05 04:13:14](20270105T041314-rack-f81ab47.json) | f81ab47 | mixed | 907 | 687 | 38.8% |  | 770 | 43.6% | 5.46 | 2.58 | 2.42 | 0.60 | 2.29 | A worker was killed and restarted every five minutes, three times |
| [2027-01-05 04:18:02](20270105T041802-rack-1e05189.json) | 1e05189 | mixed | 185 | 532 | 30.1% |  | 634 | 35.8% | 6.02 | 3.29 | 3.54 | 0.15 | 3.60 | `--with "residual = true"` |
| [2027-01-05 04:20:42](20270105T042042-rack-1e05189.json) | 1e05189 | mixed | 139 | 532 | 30.1% |  | 647 | 36.6% | 5.88 | 2.69 | 3.64 | 0.52 | 2.14 | `--optimizer adam` |
| [2027-01-05 04:27:00](20270105T042700-rack-1e05189.json) | 1e05189 | mixed | 357 | 344 | 19.5% |  | 737 | 41.7% | 5.84 | 2.53 | 2.87 | 0.13 | 2.23 | `--with "holdout = 0.1"` |
| [2027-01-05 04:30:26](20270105T043026-rack-1e05189.json) | 1e05189 | mixed | 183 | 627 | 35.5% |  | 732 | 41.4% | 5.71 | 2.40 | 2.46 | 0.47 | 2.16 |  |

## `rack` on 25 virtual machines of one AMD EPYC core, and one dedicated gateway

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-05 06:51:14](20270105T065114-rack-0c51c88.json) | 0c51c88 | mixed | 77 | 212 |  |  | 964 |  | 3.95 | 1.43 | 2.00 | 1.10 | 2.18 | `--with "holdout = 0.1"` |
| [2027-01-05 06:56:31](20270105T065631-rack-8a771ee.json) | 8a771ee | mixed | 134 | 122 |  |  | 942 |  | 4.01 | 1.58 | 1.23 | 1.26 | 2.29 | `--with "holdout = 0.1"` |
| [2027-01-05 07:07:10](20270105T070710-rack-0c51c88.json) | 0c51c88 | mixed | 227 | 903 |  |  | 1,041 |  | 3.79 | 1.77 | 1.81 | 0.46 | 2.31 | `--with "holdout = 0.1" --with "holdout_rows = 32768" --with "validate_every = 15"` |

## `thousand` on 125 machines of eight EPYC cores, eight nodes on each

| Run | Commit | Precision | Seconds | Whole, samples/s | Share | Of the 8-bit peak | Steady, samples/s | Share | Arithmetic, s | Links | Slowest node | Round trip | GB an iteration | Options |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [2027-01-08 20:16:19](20270108T201619-thousand-500d34e.json) | 500d34e | int8 | 245 | 1,774 | 40.0% | 10.1% | 2,144 | 48.4% | 1.24 | 0.56 | 1.06 | 0.96 | 48.60 | `--workers=1000 --megabytes=100 --precision=int8 --seed=3921 --seconds=240 --peak=159500 --peak-int8=635000` |

## Other benchmarks

| Run | Commit | Command | Machines |
| --- | --- | --- | --- |
| [2027-01-05 03:52:32](20270105T035232-freight-96a1975.json) | 96a1975 | `weft bench freight --millions 8 --memory 6G --seconds 120 --seed 1` | one machine, AMD EPYC |
| [2027-01-05 04:03:43](20270105T040343-flights-96a1975.json) | 96a1975 | `weft bench flights flights-3m.parquet --epochs 1` | one machine, AMD EPYC |
| [2027-01-05 04:16:16](20270105T041616-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:21:54](20270105T042154-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5 --customers 10000 --lanes 50000` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:22:20](20270105T042220-overload-1e05189.json) | 1e05189 | `weft bench overload --pin --dedicated` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:23:15](20270105T042315-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:23:18](20270105T042318-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5 --customers 10000 --lanes 50000` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:27:56](20270105T042756-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:28:43](20270105T042843-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5 --customers 10000 --lanes 50000` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:29:19](20270105T042919-freight-1e05189.json) | 1e05189 | `weft bench freight --no-peer --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:33:20](20270105T043320-overload-1e05189.json) | 1e05189 | `weft bench overload --pin` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 04:40:57](20270105T044057-overload-1e05189.json) | 1e05189 | `weft bench overload --server URL --model nightly` | 25 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of four cores |
| [2027-01-05 06:36:17](20270105T063617-freight-3ea9cde.json) | 3ea9cde | `weft bench freight --server URL --millions 100 --iterations 500 --seed 5` | two virtual machines of four AMD EPYC cores and 16 GiB |
| [2027-01-05 07:03:25](20270105T070325-freight-d7ac12f.json) | d7ac12f | `weft bench freight --seconds 100 --seed 5 --no-peer --memory 12G` | eight cores of an idle virtual AMD EPYC with AVX2 |
| [2027-01-05 07:18:44](20270105T071844-small-acbd74b.json) | acbd74b | `weft bench small --networks SPARSE` | six cores of a virtual Xeon with AVX-512, whose other cores were busy |
| [2027-01-05 07:20:36](20270105T072036-small-acbd74b.json) | acbd74b | `weft bench small --networks DEEP` | six cores of an idle virtual AMD EPYC with AVX2 |
| [2027-01-05 07:21:03](20270105T072103-small-acbd74b.json) | acbd74b | `weft bench small --networks DEEP` | six cores of a virtual Xeon with AVX-512, whose other cores were busy |
| [2027-01-05 07:23:49](20270105T072349-overload-48db7e2.json) | 48db7e2 | `weft bench overload --server URL --model nightly --loads 1,10 --seconds 48` | 25 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of four cores |
| [2027-01-05 07:24:05](20270105T072405-overload-48db7e2.json) | 48db7e2 | `weft bench overload --pin --dedicated --seed 2 --seconds 48` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 07:24:05](20270105T072405-overload-8a771ee.json) | 8a771ee | `weft bench overload --pin --dedicated --seconds 48` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 07:24:23](20270105T072423-small-acbd74b.json) | acbd74b | `weft bench small --networks WIDE` | six cores of a virtual Xeon with AVX-512, whose other cores were busy |
| [2027-01-05 07:28:08](20270105T072808-small-acbd74b.json) | acbd74b | `weft bench small --networks SPARSE` | six cores of an idle virtual AMD EPYC with AVX2 |
| [2027-01-05 07:31:25](20270105T073125-freight-acbd74b.json) | acbd74b | `weft bench freight --server URL --millions 20 --wide 130 --iterations 500 --seed 5` | two virtual machines of four AMD EPYC cores and 16 GiB |
| [2027-01-05 07:32:12](20270105T073212-overload-48db7e2.json) | 48db7e2 | `weft bench overload --pin --seconds 32` | eight reserved cores of a busy Intel Xeon machine |
| [2027-01-05 07:32:55](20270105T073255-freight-acbd74b.json) | acbd74b | `weft bench freight --server URL --millions 20 --wide 130 --iterations 500 --seed 5 --keep-tables` | two virtual machines of four AMD EPYC cores and 16 GiB |
| [2027-01-05 07:36:00](20270105T073600-freight-acbd74b.json) | acbd74b | `weft bench freight --server URL --millions 100 --iterations 500 --seed 5` | two virtual machines of four AMD EPYC cores and 16 GiB |
| [2027-01-05 07:36:46](20270105T073646-small-acbd74b.json) | acbd74b | `weft bench small --networks WIDE` | six cores of an idle virtual AMD EPYC with AVX2 |
| [2027-01-05 07:37:52](20270105T073752-overload-48db7e2.json) | 48db7e2 | `weft bench overload --pin --dedicated` | eight cores of a busy Intel Xeon machine |
| [2027-01-05 07:41:14](20270105T074114-freight-acbd74b.json) | acbd74b | `weft bench freight --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 07:41:28](20270105T074128-freight-acbd74b.json) | acbd74b | `weft bench freight --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 07:41:31](20270105T074131-freight-acbd74b.json) | acbd74b | `weft bench freight --memory 12G --seed 5` | one virtual machine of eight AMD EPYC cores |
| [2027-01-05 07:41:56](20270105T074156-freight-acbd74b.json) | acbd74b | `weft bench freight --server URL --millions 100 --iterations 500 --seed 5 --keep-tables` | two virtual machines of four AMD EPYC cores and 16 GiB |
| [2027-01-05 08:12:45](20270105T081245-overload-38843a5.json) | 38843a5 | `weft bench overload --server URL --model nightly --seconds 120` | 25 virtual machines of one AMD EPYC core and 4 GiB, and three gateways of four cores |
| [2027-01-05 08:43:44](20270105T084344-night-8a771ee.json) | 8a771ee | `weft bench night --quiet-cores 0-19` | four cores of a shared AMD EPYC virtual machine |
| [2027-01-05 16:39:39](20270105T163939-night-05eff8c-dirty.json) | 05eff8c-dirty | `weft bench night --seed 105146` | one machine, AMD EPYC |
| [2027-01-06 07:18:56](20270106T071856-night-a84f818.json) | a84f818 | `weft bench night --seed 105146 --quiet-cores 28-31` | one machine, AMD EPYC |
| [2027-01-08 21:35:21](20270108T213521-night-cd8e06d.json) | cd8e06d | `weft bench night --quiet-cores 30-31 --seed 105146` | one machine, AMD EPYC |
| [2027-01-09 01:12:21](20270109T011221-night-1a0d90f.json) | 1a0d90f | `weft bench night --quiet-cores 30-31 --seed 105146` | one machine, AMD EPYC |
| [2027-01-09 10:47:54](20270109T104754-night-377fade.json) | 377fade | `weft bench night --quiet-cores 30-31 --seed 105146` | one machine, Intel(R) Xeon(R) Processor |
| [2027-01-09 16:26:36](20270109T162636-night-a879f6d.json) | a879f6d | `weft bench night --quiet-cores 30-31 --seed 105146` | one machine, Intel(R) Xeon(R) Processor |
| [2027-01-09 20:35:10](20270109T203510-night-e2a7d66.json) | e2a7d66 | `weft bench night --quiet-cores 30-31 --seed 105146` | one machine, Intel(R) Xeon(R) Processor |
| [2027-01-10 13:23:59](20270110T132359-estate-8ee9531.json) | 8ee9531 | `weft bench estate run --server URL --records FOLDER --corrections 1000` | 100 of one core |
| [2027-01-10 14:11:33](20270110T141133-estate-d477f15.json) | d477f15 | `weft bench estate run --server URL --records FOLDER --corrections 1000 --seconds 2160` | 100 of one core |
| [2027-01-10 14:12:38](20270110T141238-night-f23c0cf.json) | f23c0cf | `weft bench night --threads 4 --seed 105146` | one machine, Intel(R) Xeon(R) Processor |
| [2027-01-10 16:56:20](20270110T165620-estate-6599e6e.json) | 6599e6e | `weft bench estate run --server URL --records FOLDER --corrections 1000` | 100 of one core |
| [2027-01-10 17:18:49](20270110T171849-night-c3defa9.json) | c3defa9 | `weft bench night` | one machine, Intel(R) Xeon(R) Processor |
| [2027-01-10 17:36:24](20270110T173624-night-9af2b44.json) | 9af2b44 | `weft bench night --threads 4` | one machine, Intel(R) Xeon(R) Processor |
