# A node whose folder had a space in its path could not train

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** unpacking the archive in such a folder
- **Reproduction:** none
- **Test:** `JitDirectivesTest.theJvmTakesThemThroughAnyPath`

**How it showed.** `TRAIN` failed with "Could not initialize class dev.weft.tensor.raw.Raw".

**Cause.** The compiler's directives reach the JVM through a file in the node's folder. The JVM split its path at the space, and the error that it threw was not caught.

**Fix.** The path is quoted, and such an error is only a warning.
