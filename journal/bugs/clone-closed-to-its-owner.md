# A clone closed to its owner when the table under its view was replaced

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of rights
- **Reproduction:** none
- **Test:** `ModelContentsTest.aClonesOwnerReadsThroughAViewOfItsOriginalsOwner`

**How it showed.** A user cloned a model whose owner had also defined its view. After `CREATE OR REPLACE` of the view or its table, she was refused her clone's inputs, though she could still read the view. No release had this.

**Cause.** An owner's own view gives her no right to its tables. Whose own a view was got decided when the source was read, and the clone inherited that answer.

**Fix.** A reading records each view's definer, and the check compares that with the user who asks.

**Cost.** None.
