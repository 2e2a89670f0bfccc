# `t_cdf(1, 1e16)` was 0.5

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a search for a function that still [loops in a library](one-function-froze-the-node.md)
- **Test:** `answers/numbers.sql`

**How it showed.** We called Trino's function directly. The right value is 0.8413447. It gave 0.8413421 for 1e12 degrees of freedom, 0.8412480 for 1e14 and 0.5 for 1e16. For 1e30 its library looped for 17 s and then failed.

**Cause.** The library computes `n / (n + x * x)`, which rounds to 1. `t_pdf` takes a difference of two huge logarithms.

**Fix.** Both refuse over 1e12 degrees of freedom, as `beta_cdf` does. The normal distribution would be the right answer there, but a changed result would make each stored model that uses them need a refit.

**What is left.** Digits are lost gradually below that limit.
