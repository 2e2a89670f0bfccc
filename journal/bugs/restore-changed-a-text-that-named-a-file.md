# A restore changed a view whose text held the name of a file

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `FileRefRewriterTest`

**How it showed.** A view selected a name from `"t$files"` as a literal. After a backup and a restore it gave another text, while the same name in a table's rows stayed as it was.

**Cause.** A restore gives every file a new name, and replaced the old one wherever it stood in a record.

**Fix.** In a record it replaces only a whole string of JSON, as each of Weft's own references is. So views, comments and models' queries keep their text. The test failed without the fix, and the tester's script holds now.
A comment or a quoted column name that consists of nothing but a file's name was still taken for a reference, and so was any mention in a page of a table's history. Now a record without roots is left alone, and so are the names and comments of definitions, also in manifests.

**Cost.** None.

**Second look.** A real backup with tables' histories, embeddings, held-out rows, tags, clones, a restored version, a schedule and grants gave the same 33 answers after its restore, and no record kept an old file's name. Two versions whose files were then deleted were computed again, and five models trained on to the same fingerprints as in the first cluster.
