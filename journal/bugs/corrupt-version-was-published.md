# `RESTORE VERSION` published a version whose copies were both corrupt

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (X7)
- **Reproduction:** X7
- **Test:** `LostVersionsTest.aCorruptVersionIsNotRestored`, `LostVersionsTest.aCorruptVersionIsNotPublished`

**How it showed.** The restore was accepted, and scoring with `published` failed from then on.

**Cause.** `DamageProbe` read a file only if no holder listed it.

**Fix.** A restore, a clone, a refit, a widening, a promotion, `PUBLISH` and the end of a search read every byte of the version first.

**Cost.** Each of them reads the version once through its gateway. Having the holders check their own copies would spare the network, and was not built.
