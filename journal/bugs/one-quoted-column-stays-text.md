# A CSV file whose only column has quoted numbers or dates became a table of text

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of loading, which compared the build with 377fade0
- **Reproduction:** none
- **Test:** `LoadTest.otherProgramsQuotesMakeNoTextOfASingleColumn`, `LoadTest.otherProgramsQuotesMakeNoText`

**How it showed.** The lines `n`, `"1"` and `"2"` gave a `varchar`, with a note, where 377fade0 gave a `bigint`. The name must be a bare word, or be quoted and more than a word. Further columns change nothing if their names are as odd as `"#"`.

**Cause.** Such a header cannot be [signed](../meaning-of-values.md#texts-that-look-like-values), and the file is byte for byte the unload of the texts `1` and `2`. A file of one name and one value has four spellings, and common programs write all four for a number. This one is that of PostgreSQL's `FORCE_QUOTE`.

**Fix.** Quotes mark texts only under a signed header, so such a file loads as it did in 377fade0. The unload [refuses](unloaded-texts-come-back-as-arrays.md) what it can then no longer mark. Refusing the load instead would have turned away files that 377fade0 loads rightly.

**Cost.** That refusal. A program that singles out some columns and quotes both their names and their values, as in `"ID",n` over `"1",2`, signs its header as an unload does. Those columns stay text, with every character, and the command says why. The changelog has this rule.

**Second look.** None yet.
