# A folder of Parquet left out linked partitions, moved files and emptied files without a word

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E11, which holds now
- **Test:** `OtherPeoplesFilesTest.noFileIsPassedOverInSilence`

**How it showed.** Counts were too low.

**Cause.** The listing passed over links and files without bytes. Any file with Weft's kind of name that no manifest listed counted as a failed write's, and the next `CREATE TABLE` of that name deleted it.

**Fix.** A link is an error, and so is a listed or `.parquet` file without bytes. Weft's file names now carry a mark of the folder that they were written for, and only unlisted files with this folder's own mark count as leftovers. A file from another table is read. Where the two cannot be told apart, the error names the file. A file that is moved out of its folder and back into a later table of the same place still counts as a leftover.

**Cost.** Format: the names of new data files have 17 more characters; the manifest is unchanged. A leftover of an earlier release has no mark, so its folder gives an error until that file is deleted.

**Second look.** The rules for leftovers were read, and a file was put back into a later table of its folder. [It was passed over](returned-parquet-file-is-taken-for-a-leftover.md), which is mended too.
