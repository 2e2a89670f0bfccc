# A node whose clock was reset could not join over encrypted links

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0, by reading
- **Reproduction:** none
- **Test:** `WrongClockTest.itJoinsEvenBeforeTheCertificatesFirstDay`

**How it showed.** It was not run without the fix. With `--encrypt`, a gateway that starts in the year 2010 would refuse every other node's certificate.

**Cause.** The links' certificates are valid from 2020 to 2049, and each node checked that by its own clock.

**Fix.** Links check certificates as of their first day, which is the same for all.
