# A long value that many rows shared ended the node that sent them on

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `WideValuesTest.aLongTextThatIsSpreadOverManyRowsFailsOnlyItsStatement`

**How it showed.** A job's source put a text of a megabyte beside each of a thousand unnested rows, and sorted them. Its gateway, with a heap of 512 MB, ended with a full heap. A client's `SELECT` of the same did so four times in four.

**Cause.** Such a page takes a megabyte. To send it, Trino cuts it into pieces and copies them all, each with its own copy of the value, before it counts any. That loop has no checkpoint.

**Fix.** `HeapMends` looks at the heap before each piece, so the statement fails for its memory. A checkpoint alone was tried first, and a join still ended the node: a task that is being closed sends what it has left, and is never stopped there.
An ordered aggregate, a window, a sort and a join were each run on two nodes, and none ended one. The test's statements were run by hand on the build without the fix, and the test itself was not.

**Cost.** One look at the heap for each 2 MB of a page that is larger than that.

**Second look.** By reading the change, a piece that finds no room fails its task, and is never left out. Nothing was found.
