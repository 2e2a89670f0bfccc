# `REFIT` told a closed owner which guessed categories the source had

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3, as a lead
- **Test:** `PlantedSecretTest.aRefitConfirmsNoGuessOfAClosedOwner`. It failed without the fix.

**How it showed.** An owner who might not see a model's inputs refitted it to a table of guesses. The list of changes said which were new.

**Cause.** The list compares the old inputs with the new, and was given to whoever sent the statement.

**Fix.** `REFIT` and `PROMOTE` list changes only to those who might see the inputs before.

**Cost.** She can still learn something from the weights and the predictions, as the manual says.
