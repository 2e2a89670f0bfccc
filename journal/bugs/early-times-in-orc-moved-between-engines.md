# Early times and dates in ORC moved between engines

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U9, which holds now
- **Test:** `OtherEnginesTest.theirEarlyTimesInOrcAreReadRightly`, `OtherEnginesTest.oursAreReadRightlyOrRefused`

**How it showed.** `1960-01-01 00:00:00.000700` moved by a second in either direction. Weft's `1500-01-01` was another day to Iceberg's own library.

**Cause.** Trino rounds the seconds before 1970 up for any fraction, and ORC's library only for a whole millisecond. That library also converts the days of a file that names the Gregorian calendar, while Iceberg expects them unconverted.

**Fix.** Such a time is read by the file's writer, so Weft's earlier files keep their values. No file gives it to both readers, so writing one is refused. New files name no calendar.

**Cost.** A table of ORC that has such a time cannot be optimized until its format is changed. Other engines still misread what earlier releases wrote.
