# Numbers became keys or classes in silence

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** trying on 19a2af73 the troubles that people have had with other systems
- **Reproduction:** a script of that review, which holds now
- **Test:** `ScriptsTest` (`feed/awkward-columns.sql`)

**How it showed.** Ten `NA` among 5,000 weights made the column text, and every weight got a vector. A label of 47 amounts became 47 classes.

**Cause.** Nothing looked at what the text was, and a numeric label was questioned only above 100 values.

**Fix.** `CREATE MODEL` names the words among the numbers, and keys that are nearly all unique. `NumericLabels` refuses a label with fractions or with over 20 values, unless they are numbered from 0 or 1, and warns above 10.

**Cost.** Such a label needs `task`.
