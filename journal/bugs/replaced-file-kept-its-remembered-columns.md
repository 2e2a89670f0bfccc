# A file of an attached folder that was replaced within a second could keep its old columns in a gateway's memory

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aColumnThatOnlyOneOfManyFilesHasIsSeen`

**How it showed.** By reading, and then in the test. A file was replaced by one of the same length and time, with a column that no other file has. The table lacked that column.

**Cause.** `FileColumns` knows a file by its address, length and time, and S3 keeps times only to the second.

**Fix.** The names of a file are remembered only once it is ten seconds old. A program that gives two files of one length the same old time on purpose still goes unnoticed.

**Cost.** The footer of a newer file is read by each statement.

**Second look.** By reading, it holds while the storage's clock is not some ten seconds behind the gateway's. The age is taken before the footer is read, as it must be, and the test does not depend on how long it takes.
