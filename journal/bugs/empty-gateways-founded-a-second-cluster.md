# Gateways on empty folders founded a new cluster beside the running workers of the old one

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Q11)
- **Reproduction:** Q11
- **Test:** `FoundingTest`

**How it showed.** The only gateway started without its volume, showed no tables, and confirmed writes that were gone when the volume returned. Three empty gateways did the same.

**Cause.** The workers spoke twice a second, but were turned away as strangers once the new cluster had a name.

**Fix.** Empty gateways listen for three seconds before they vote or answer (`Founding`). If a worker of any cluster speaks, they wait and name it, until they are restarted. To check only when the cluster is named would have been simpler. But three gateways would by then have a leader and a log, which could be written over a folder that is put back.
Workers that came later were not heard, so empty gateways now [wait for a command](../founding.md), and it is the command that listens.

**Cost.** A new cluster needs `weft found`.
