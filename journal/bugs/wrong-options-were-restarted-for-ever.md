# systemd restarted a node with wrong options every five seconds for ever

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c, among the documents' false statements
- **Reproduction:** none; the outside check listed it among the documents' false statements
- **Test:** `StartingTest.aMistakeInTheOptionsEndsWithStatusTwo`

**How it showed.** The unit says that a mistake in the configuration ends with status 2, and is not restarted. No threads, too little memory, two gateways, a missing secret and an impossible port all ended with 1.

**Cause.** Only what the parser of the command line refused counted as such a mistake.

**Fix.** The checks of the options throw `SettingsException`, which ends the process with 2. What may pass, such as a taken port or no route to the gateways, still ends with 1.

**Cost.** A secret on a disk that is mounted late now needs `RequiresMountsFor` in the unit.

**Second look.** The errors of a node's start were read. Those that still end with 1, such as a certificate that cannot be used or a refusal by the gateways, can pass without a change of the options.
