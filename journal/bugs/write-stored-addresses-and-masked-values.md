# `write` stored other values than it was given, or failed obscurely on nested ones

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E306, E307, E313)
- **Test:** `PythonTest.randomNestedColumnsOfEachLibraryComeBack`, and in `package.py`: `test_a_masked_value_is_null`, `test_a_refused_write_changes_nothing`, `test_long_texts_may_lie_together`

**How it showed.** Polars' UUIDs became their addresses in memory, and NumPy's masked values their fillers. Polars' structs with a text failed beyond 1,024 rows, and long texts that lay together made pages that the nodes refused.
Its cousins: a boolean beside floats became 1.0, a text beside bytes its UTF-8, a dictionary lost the values under keys of `bytes`, a `date64` its time, and a type whose library was not loaded was stored as its bare numbers.

**Cause.** Data that was not pandas reached Arrow's writer almost unseen. For pandas, only columns of times and integers were compared with what Arrow had made of them. Batches were cut by their mean row.

**Fix.** Everything passes `_arrow.py`, which rebuilds each column from the types that it knows and refuses all others by the column's name. It halves a batch until each part has 8 MB.
A column of objects is compared with Arrow's result whenever any place in it holds more than one class, or times. Masked values become NULL. The test was seen to fail on bcc05fe3.

**A wrong guess.** A cast seemed enough for views at any depth. But Arrow 25 casts a list view whose offsets are out of order to empty lists, without an error. So lists are built from their lengths and flattened values.

**A second tester** wrote about 85 odd inputs of Arrow, pandas, Polars and DuckDB: slices of nested arrays, mixed objects, and streams given twice. The package changed no value, and refused the rest.
It cannot see what another library has already done: Polars' `to_arrow` turns objects into addresses, DuckDB exports its greatest `uhugeint` as -1, and a new reader around a spent one is empty. [`execute` rounded nanoseconds](execute-rounded-nanoseconds.md).
