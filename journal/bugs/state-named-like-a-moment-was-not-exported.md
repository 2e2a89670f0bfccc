# State that was named like a moment was left out of files

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case a of F6, which holds now
- **Test:** `ExchangeTest.stateThatIsNamedLikeAMomentIsKeptAndLogitsStayLogits`, `models/own-programs.sql`

**How it showed.** A running mean called `input_moment1` was zero after an export and an import, and was listed in `optimizer_state`.

**Cause.** Only the end of the name was looked at.

**Fix.** `Model.optimizerState` names exactly what the optimizer keeps for the tables after `OVER`, and files and tables go by that. `w_moment2` under `momentum` was tried too. Both tests were seen to fail without the fix.

**Cost.** A file of such a model from an older release lacks a tensor, and is refused.

**Second look.** A table whose name is spelled in three cases had its moments in `optimizer_state` and nowhere else.
