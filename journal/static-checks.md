# Static checks for new code

**The problem.** Only the compiler's warnings and the formatter checked the code. About 1,900 files had been written and tested without more, and a pass over them would risk more than it finds.

| Question | Options | Choice |
|---|---|---|
| Where Error Prone runs | In Maven's compiler, it would slow every user's first build, and can exempt files only by one pattern. One `javac` for each module is up to 46 JVMs | Two runs of `javac` after the build, for main code and for tests, over the new files alone and one class path for all modules. With few new files `./weft check` takes 37 s on a busy machine, most of it Maven's |
| What is new | Git's history is missing from an archive or a shallow clone. A count of the exempt files allows swaps | A list with a fixed hash. A `#` before a line ends that exemption, and is the only edit that leaves the hash as it is |
| NullAway and old code | As annotated code, each old parameter that takes null would need an annotation | The exempt classes count as libraries |
| Ruff | Debian 12 has no package, and the tests need no Python | Its makers' build for Node.js, at a fixed version |

To choose the rules, we ran Error Prone's defaults on every other file of six modules. It had 102 findings. Six rules that are at odds with our style gave 67 of them, and are off. The others fail the check.

With `-Werror`, Error Prone stopped at the first file that had a warning, so the check fails on any output instead.

A tool that is set up wrongly finds nothing, and passes. So each run first gives each tool a planted fault. That failed at once, for a wrong guess of ours: an unused variable is `UnnamedVariable` in Java 25, not `UnusedVariable`.

## The quick tests

`./weft test quick` had grown to 227 s on 32 cores. One class that damages gateways took 130 s alone. On eleven cores of a machine whose load was twice its cores, leaving out the classes over about fifteen seconds gave 101 s, and 11 minutes of processor time.
Keeping each part's Maven off the optimizing compiler, and leaving out two more classes of 56 s together, gave 85 s and 7.7 minutes. It was not timed on an idle machine. The command now names any class that takes over 20 s.
