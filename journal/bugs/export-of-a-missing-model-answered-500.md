# An export of a model that does not exist was answered with HTTP 500

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `ExchangeTest.aClientsMistakeIsNotAnsweredAsAFaultOfTheGateway`

**How it showed.** In the record of a run under faults. The message was right, but a program would take the status for a fault of the gateway, and try again.

**Cause.** Every failure of a web service but a lack of rights had that status.

**Fix.** An error with the code of a user's mistake is answered with 400, or 404 if something was not found. A missing version and one that is no number were tried too.

**Cost.** Other statuses for those requests. `weft` itself only asks whether the status is 200.

**Second look.** Read: no command tells 400 or 404 from 500, so none retries otherwise. An export of a missing model and an import into a trained one were run, and each ends with its reason and status 1.
