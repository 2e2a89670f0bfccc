# Witnesses that returned at other addresses could leave the catalog stopped

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** a full run of the suite
- **Reproduction:** none
- **Test:** `AbsentGatewayTest.witnessesThatReturnAtOtherAddressesEndTheStop`

**Cause.** A worker keeps to the first gateway that takes its testimony. A follower passed that on, but only the follower noted the worker's new address.

**Fix.** The leader notes it too. The test is unchanged. It failed in 4 of 16 runs without the fix, and in none of 16 with it.
