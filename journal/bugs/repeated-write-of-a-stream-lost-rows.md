# A write of a stream that was repeated after a failure confirmed a part of its rows, or emptied the table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E301)
- **Test:** `PythonTest`, in `package.py`: `test_a_stream_is_not_written_again_after_a_failure`, `test_a_result_has_one_reader`

**How it showed.** `write` of `batches` failed with "nothing was written". Repeated, it confirmed 776,000 of a million rows. Repeated with `replace` after "already exists", it emptied the table. DuckDB's second read was empty too.

**Cause.** A stream that has been drawn from looks like a shorter one. `Batches` remembered only its own failures.

**Fix.** `Batches` has one reader: a second loop, Arrow stream or `write` is refused, also if two streams were exported before either was read. `write` closes it once it has drawn from it.
Other libraries' streams cannot tell, so the package remembers each that a write has drawn from. Whatever has no length counts as a stream. The test was seen to fail on bcc05fe3.

**Cost.** `for` over a result that an earlier loop has begun now fails; keep `iter(batches)` to go on. An object without a length that can export its rows again can still be written only once.
A program that wraps its own half-used generator in a new reader cannot be told from one that means to.
