# An import took the weights of a series with other channels

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of [series and text](../series-and-text.md#a-second-reader)
- **Test:** `SeriesAndTextTest.aFileIsRefusedByAModelThatReadsItsColumnsOtherwise`

**How it showed.** Weights for `ROW(heat, humidity)` were committed to a model of `ROW(humidity, heat)`, which could then neither train on its own source nor score it.
And a file of 45dc9e81 was refused by a model of the original's statement, which now reads words, with "keys remark a column of text" against "keys remark text".

**Cause.** The comparison of two encodings named a series without its channels, and nothing said which options would make them agree.

**Fix.** It compares the channels, and a refusal gives the file's `embed`, `text` and `series`.

**Cost.** A file whose fields have no names is refused by a model whose fields have them.
