# On full disks, versions that were no longer kept never freed their room

- **Area:** sql
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y4)
- **Reproduction:** Y4, which holds now
- **Test:** `HistoryKeeperTest.versionsGiveWayOnDisksThatTakeNoPage`

**How it showed.** Lowering `keep_versions` from 100 to 30 freed nothing, and every write went on failing.

**Cause.** The shortened page had to be written before anything was given up.

**Fix.** If no page can be written, whole pages go all the same, and what is left of the first lies in the catalog until there is room.

**Cost.** That rest may take up to 512 kB of the catalog. A larger one stays uncut until the disks take a file.
