# A command failed at a gateway that had just been announced away, though others were named

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** restarting racks beside loads
- **Test:** `GatewayOptionsTest`

**How it showed.** `weft load` with three gateways in `--server` ended with "This gateway is about to be restarted". A backup, restore, import or export could do the same.

**Cause.** A command chose its gateway by one look at `/health`. An absence that began in the second or so before its first request was an error like any other.

**Fix.** The refusal carries the header that `/health` does. Nothing has begun by then, so even work that is not safe to repeat chooses again (`GatewayLeaving`).
