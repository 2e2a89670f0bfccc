# A password beyond ASCII was accepted, and then called wrong

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E303)
- **Test:** `GuardedClusterTest.aPasswordThatIsAcceptedSignsInInEitherEncoding`

**How it showed.** One with `ä` worked over JDBC only. One with `€` worked in no client.

**Cause.** Basic credentials do not name their encoding. Trino and its drivers take ISO-8859-1, and browsers, `curl` and our own requests UTF-8.

**Fix.** The gateway takes both. A new password must lie in ISO-8859-1, since JDBC turns other characters into question marks. One that is stored already now works in the clients that send UTF-8.
The test was seen to fail on bcc05fe3.

**Cost.** A wrong password beyond ASCII is hashed twice.

**A second tester** tried eight passwords, some of which are also text in the other encoding, in both encodings and through the shell and the Python package. All 32 right offers signed in, and all 32 wrong ones were refused.
