# Static checks for new code

**The problem.** Only the compiler's warnings and the formatter checked the code. About 1,900 files had been written and tested without more, and a pass over them would risk more than it finds.

| Question | Options | Choice |
|---|---|---|
| Where Error Prone runs | In Maven's compiler, it would slow every user's first build, and can exempt files only by one pattern. One `javac` for each module is up to 46 JVMs | Two runs of `javac` after the build, for main code and for tests, over the new files alone and one class path for all modules. With few new files `./weft check` takes 37 s on a busy machine, most of it Maven's |
| What is new | Git's history is missing from an archive or a shallow clone. A count of the exempt files allows swaps | A list with a fixed hash. A `#` before a line ends that exemption, and is the only edit that leaves the hash as it is |
| NullAway and old code | As annotated code, each old parameter that takes null would need an annotation | The exempt classes count as libraries |
| Ruff | Debian 12 has no package, and the tests need no Python | Its makers' build for Node.js, at a fixed version |

To choose the rules, we ran Error Prone's defaults on every other file of six modules. It had 102 findings. Six rules that are at odds with our style gave 67 of them, and are off. The others fail the check.

A tool that is set up wrongly finds nothing, and passes. So each run first gives each tool a planted fault. That failed at once, for a wrong guess of ours: an unused variable is `UnnamedVariable` in Java 25, not `UnusedVariable`.
