# DROP SCHEMA CASCADE said that an Iceberg folder cannot do this, after it had deleted every table

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E6, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`

**How it showed.** The error said that nothing could be done, and all tables were gone.

**Cause.** The connector drops the tables one by one, and only then asks the metastore to drop the schema.

**Fix.** Statements about schemas are not among the safe operations, so they are refused first. The test fails at this statement once it is offered again and the folder's metastore drops tables, as it used to.

**Cost.** None.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
