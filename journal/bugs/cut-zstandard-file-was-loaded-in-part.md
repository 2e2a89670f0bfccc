# A cut file of several Zstandard frames was loaded in part, and confirmed

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `TextInputTest.aFileOfZstandardEndsOnlyBetweenItsFrames`

**How it showed.** Of five cut copies of 24 joined frames, three loaded without a note, with as few as 14,000 of 48,000 rows.

**Cause.** The stream of zstd-jni remembers that a frame has ended until it next reads its source. If its last buffer holds one frame's end and the start of a cut one, the end of the file passes for a clean one.

**Fix.** `ZstdFrames` drives the library's decoder itself, and ends only between frames. The test tries every cut, and was seen to fail with the library's stream.

**A second tester** loaded five sound inputs, among them a pipe, empty and skippable frames and a window of 128 MB, and all were whole. Four damaged ones were refused, and so were four cut ones of gzip and bzip2.
