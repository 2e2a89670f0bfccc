# The documents gave the wrong id for an embedded UUID

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case d of F6, which holds now
- **Test:** `models/own-programs.sql`

**How it showed.** The documented formula found none of 300 keys, so ONNX scored them all as unknown.

**Cause.** The id is the hash of the UUID's 16 bytes, and the documents spoke only of text.

**Fix.** The documents give the formula, and the script checks it. The ids were right, so the script passes without the fix too.

**Cost.** None.

**Second look.** By reading, the script demands that the formula finds all 300 keys. It guards the ids; nothing compares it with the text of the documents.
