# The launcher took any later Java, whose compiler nobody had tested for the kernels' bits

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `ArchiveTest.passesOverALaterJava`

**How it showed.** By reading; no wrong bit was seen. The compiler has [miscompiled a kernel](../matrix-kernels.md) once, and only `SameBitsTest` guards against that. The documents ask for Java 25, but a machine whose default Java had been upgraded ran Weft on that one without a word.
The test fails without the fix.

**Cause.** The launchers asked for 25 or more.

**Fix.** They pass over any other Java, and say so if they find no 25. A node still does not check its kernels' bits when it starts, so a fault in an update of Java 25 would show only in that test.

**Cost.** Weft no longer starts where there is only a later Java.

**Second look.** Read: both launchers share the one check, which passes over a later Java and goes on searching. Nothing was found.
