# A CSV file whose only column has quoted numbers or dates can become a table of text

- **Area:** files
- **Class:** WRONG
- **State:** open
- **Found by:** an independent test of loading, which compared the build with 377fade0
- **Reproduction:** none
- **Test:** `LoadTest.otherProgramsQuotesMakeNoTextOfASingleColumn`

**How it showed.** The lines `n`, `"1"` and `"2"` gave a `varchar`, with a note, where 377fade0 gave a `bigint`. The name must be a bare word, or be quoted and more than a word. Further columns change nothing if their names are as odd as `"#"`. A program that quotes only a first column, as in `"ID",n` over `"1",2`, writes an unload's bytes too.

**Cause.** Such a header cannot be [signed](../meaning-of-values.md#texts-that-look-like-values), and the file is byte for byte the unload of the texts `1` and `2`. Text is the reading that loses nothing.

**Why it stays.** A file of one name and one value has four spellings, and common programs write three of them for a number: no quotes, all quotes, and a quoted name. The fourth is this one,
which PostgreSQL's `FORCE_QUOTE` writes. Reading it as a number would let unloaded texts come back as numbers, and refusing such an unload would break exports to other programs.

**Until it is fixed.** Create the table first.
