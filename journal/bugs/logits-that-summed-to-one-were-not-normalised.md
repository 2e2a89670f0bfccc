# Logits that happened to sum to 1 were returned as probabilities

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case b of F6, which holds now
- **Test:** `models/own-programs.sql`, `ExchangeTest.stateThatIsNamedLikeAMomentIsKeptAndLogitsStayLogits`

**How it showed.** 11 of 20,000 rows were off by up to 0.26.

**Cause.** Each row was judged by itself.

**Fix.** A version is judged once, by eight made-up rows: if one of them does not sum to 1, every row gets a softmax, in `predict` and in ONNX. Looking for a softmax in the program instead would have harmed probabilities that are made in another way, such as `concat(1 - p, p)`. Both tests were seen to fail without the fix.

**Cost.** One more small pass when a hand-written classifier is first scored on a node, or exported to ONNX.

**Second look.** The made-up rows [took some programs of probabilities for logits](made-up-rows-took-probabilities-for-logits.md), also old ones, which is mended.
