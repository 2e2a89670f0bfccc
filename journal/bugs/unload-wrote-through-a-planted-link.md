# An unload overwrote the file behind a planted link, or behind a link to its standard output

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `UnloadTest.aLinkThatIsPlantedUnderTheNameOfTheDraftIsNotWrittenThrough`, `UnloadTest.aLinkToTheStandardOutputDoesNotReplaceTheFileBehindThat`, `LoadTest.theFileOfBadRowsKeepsItsLinkAndItsPermissions`

**How it showed.** With a link under the name that the command gives its unfinished file, it overwrote the file behind that link. With a link to `/dev/stdout`, it replaced the log to which its output was being appended.

**Cause.** The unfinished file was opened whether or not its name was taken. And [following links](unload-replaced-links-and-permissions.md) went on past the names that stand for open files.

**Fix.** The unfinished file is always made anew, with the target's permissions from its first moment. Links are followed one at a time, up to such a name. Each is also put to the system, so one that Linux protects against in a folder like `/tmp` fails the command; that was not run, since the protection is a setting of the whole machine. `weft export` and the file of a load's bad rows had the same fault, and also replaced links, devices and permissions. All three now write through `OutputFile`, and `ExchangeTest` exports to a link.

**Cost.** None.

**Second look.** By reading, pipes, devices, `/dev/stdout` and chains of links are handled rightly. A replaced file [changed its group](replaced-file-changed-its-group.md), which is mended.
