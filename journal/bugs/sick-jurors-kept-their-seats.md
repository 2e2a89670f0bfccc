# Jurors whose disks had failed kept their seats, so one death stopped the only gateway

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q9)
- **Reproduction:** Q9, which [the sixth seat broke again](failed-disks-keep-an-even-jurys-seats.md)
- **Test:** `JuryTest.aSickJurorGivesItsSeatToAWorkerThatIsWell`

**How it showed.** Two jurors' disks failed while a sound worker had no seat. A third juror died, every statement failed, and the error named only the dead one.

**Cause.** The jury was chosen among all living workers.

**Fix.** Workers that are well come first, so a disk that fails, hangs, is full or is slow costs its seat where another worker can take it. The error also names jurors that cannot save.

**Cost.** Two commits for each change of seats.
