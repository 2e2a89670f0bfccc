# Witnesses that returned at other addresses were never found, and the catalog stayed stopped

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of operations
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.witnessesThatReturnAtOtherAddressesEndTheStop`

**How it showed.** With one gateway down, two of three workers came back with their disks at new addresses. Every statement failed.

**Cause.** A seat's address changes only by a commit, which needed those seats.

**Fix.** The panel, like the jury, calls a worker where it has just spoken from (`Whereabouts`). The seat's token still proves that its memory is the same.

**Cost.** None.
