# A command that was interrupted during its commit failed without a word, though its rows were stored

- **Area:** commands
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an outside check of 45dc9e81
- **Reproduction:** D210
- **Test:** `InterruptedCommandsTest`

**How it showed.** Ctrl-C ended `weft load` or `weft sql -e` with the status 130 and no message, which invites a second load.

**Cause.** The advice was printed only for a lost gateway, and by the interactive shell.

**Fix.** Each command that writes gives `Interruption` its advice, which a hook prints for any signal that ends it. From then on no statement begins, so "Nothing was loaded" stays true, and a cancelled one is reported neither as made nor as failed.

**Cost.** One more line on standard error.
