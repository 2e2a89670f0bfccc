# A file outside the sample of 16 was silently forced into an attached table's types

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E9, which holds now
- **Test:** `OtherPeoplesFilesTest.aFileOutsideTheSampleIsNotForcedIntoTheTablesTypes`

**How it showed.** 0.0049 was read as 0.00, and a timestamp as a number.

**Cause.** Types were compared only among the sampled files.

**Fix.** `CheckedReads` compares each file's footer with the table's types before Hive reads it. Tried: a wider decimal, an unsigned integer, and a row with another field.

**Cost.** The footer is read once more for each split. A file outside the sample is now refused even where its type could have been widened, as one inside the sample always was.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
