# Two requests with a thousand compressed prepared statements each ended a gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G2, which holds now
- **Test:** `FullHeapTest.preparedStatementsAreBoundedTogether`

**How it showed.** A header of 62 kB unpacked to 300 MB.

**Cause.** Each prepared statement was limited, but not their number, and admission counted their packed size.

**Fix.** `StatementGate` adds up the unpacked sizes before the engine decodes any, refuses more than 1 MB, and counts them as it does a text. That replaces our subclass of the decoder.

**Cost.** A session's compressed prepared statements may have 1 MB in all.

**Second look.** Read, and nothing found. A frame that does not state its size is refused.
