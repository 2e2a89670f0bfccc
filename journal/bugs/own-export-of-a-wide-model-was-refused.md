# Weft refused to import its own export of a very wide model

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case a of F12, which holds now
- **Test:** `SafetensorsTest`

**How it showed.** With 196,608 inputs the header had 17.7 MB, and the import said "This is not a safetensors file".

**Cause.** Headers were limited to 16 MB.

**Fix.** The limit is the format's own, and the header's [memory is accounted for](header-of-an-import-ended-the-gateway.md). The test fails with the old limit.

**Cost.** None.

**Second look.** By reading, the limit is the format's 100 MB. A model about six times as wide would exceed it; none was tried.
