# An attached catalog's connector was shut down while it was still being made for a statement

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `AttachedConnectorsTest.aConnectorThatIsStillBeingMadeIsNotShutDownForANewerVersion`

**How it showed.** It was found by reading. In the test, one version of a catalog takes long to open while a newer one is asked for, and the first caller got a connector that had been shut down.

**Cause.** A superseded connector was kept for five seconds from when it was asked for, and a node's first can take longer than that to make.

**Fix.** `AttachedConnectors` counts those who are opening a connector, and keeps it until five seconds after the last has finished. The engine notes the connector in the statement's transaction with its next step. By reading, a pause of over five seconds just there can still fail that one statement.

**Cost.** None.

**Second look.** By reading, it holds. A slow old version can now make the newer one look superseded, but that is shut down only when unused, and is made again on demand.
