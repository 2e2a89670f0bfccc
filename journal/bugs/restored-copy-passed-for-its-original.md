# A grant on a restored copy opened the models of its original

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of rights
- **Reproduction:** none
- **Test:** `ModelContentsTest.aStoredSourceChanges`

**How it showed.** A table was restored beside itself, and the copy was cleared of private values and granted. Once a model of the original was refitted to the copy, the copy's readers saw the original's categories. The original's readers likewise saw a model of the copy, whose own readers were shut out. No release had this.

**Cause.** The two had one identity, so a model could not say which of them it had read.

**Fix.** A copy has its own lineage, and names those that it comes from. It stands in for one only while that is gone.

**Cost.** Two copies from one backup do not stand in for each other.
