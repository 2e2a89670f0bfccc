# A warning of the JVM spoilt a command's output

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the last independent check of the promises
- **Reproduction:** none
- **Test:** `SqlCommandTest.aCommandKeepsNoFileOfCountersOnWhichContainersCouldCollide`

**How it showed.** Commands ran at once with equal process ids, in namespaces that shared `/tmp`. Four of six calls of `weft credentials password` printed a warning before the password.

**Cause.** Each JVM keeps a file of counters under its process id, and warns on standard output if that is locked. Only nodes had it switched off.

**Fix.** All commands switch it off. The test looks at the flag, since the collision needs root.

**Cost.** `jps` no longer lists them.
