# The time that `EXPLAIN TRAIN` expected gave away how many rows a view hides

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `RightsTest.aModelOverAViewDoesNotCountTheRowsThatItHides`

**How it showed.** A user compared `expected_seconds` with that of a model over his own copy of the visible rows, and divided the difference by 600 ns. That gave exactly the 7,321 rows of the hidden table.

**Cause.** [The earlier fix](model-counted-the-hidden-rows-of-a-view.md) withheld the rows, but the time was still computed from them, and has no noise.

**Fix.** For a user who may not read all that lies under the source, sampling is not forecast at all. The test sees that in the text; the tester's script does the sum.

**Cost.** For such a user the expected time leaves sampling out, and the text says so.

**Second look.** The sum that had given the hidden rows no longer gave them. For a view's reader, `EXPLAIN TRAIN` as text and as JSON, and `EXPLAIN ANALYZE TRAIN`, worked for a number of iterations, for a version already reached and for an interval, and were refused for epochs, as documented.
