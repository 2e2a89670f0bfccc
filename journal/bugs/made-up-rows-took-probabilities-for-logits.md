# Probabilities got a softmax if they summed to 1 only for rows that can occur

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none; it came with [the rule for logits](logits-that-summed-to-one-were-not-normalised.md), and was in no release
- **Test:** `models/own-programs.sql`

**How it showed.** A program that looks a category up in a table of probabilities predicted 0.9 on ad0d0f4c, and 0.69 after the upgrade, in every row.

**Cause.** The made-up rows that decide whether a version predicts logits had any number in any input, so a category was never one-hot.

**Fix.** `TrialRows` follows the encoding: one input of a category or bag is 1, a date is a real one, and a number that is not standardised is at its mean, which keeps the sum of shares.
The models of ad0d0f4c that showed it predict their old bits again. The fault was seen with these models, and the script was run only with the fix.

**Cost.** A program whose only inputs are numbers that are not standardised is judged by one row. If its logits sum to 1 there, within 0.001, each of its rows is judged by itself.

**Second look.** By reading, every kind of feature has at least one input, and the rows depend on nothing but the encoding, so all nodes judge a version alike. Nothing was found beyond the cost above.
