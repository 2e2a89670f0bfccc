# Copies of a row can change sides of a holdout when other rows begin or cease to repeat

- **Area:** models
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `CourseOfTrainingTest.copiesKeepTheirSidesWhenAnotherRowBeginsToRepeat`
- **Known issue:** In a model with a share for its `holdout` and no `id`, identical rows can move between the held-out rows and the trained ones from one job to the next, when other rows begin or cease to repeat. Give the model an `id`.

**How it showed.** Fifty rows had four copies each. After 100 copies of another row were inserted, the held-out loss of those fifty went from 754.0 to 713.8, with a model that had not moved. A row's side was promised never to change.

**Cause.** [Each job decides](holdout-keeps-copies-together-that-come-later.md) whether copies are numbered. A row's first copy keeps its side, and the others follow it in one job and have sides of their own in the next. The bits still depend on the definition and the rows alone.

**Fix.** None yet. A rule that is fixed for good must either keep all copies together, which gave wrong models, or number those of every source without an `id`. We tried a source of vectors with numbering, and [it ran out of memory](numbering-copies-of-large-vectors-runs-out-of-memory.md).
Once that is mended, numbering always would mend this too, and save each job its extra scan.

**Cost.** None.
