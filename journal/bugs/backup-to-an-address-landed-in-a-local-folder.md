# A backup to an address of S3 was confirmed, and lay in a local folder

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `AddressForPathTest`

**How it showed.** `weft backup s3://bucket/weft` ended with status 0, and wrote to `./s3:/bucket/weft`. `unload` and `export` did the same.

**Cause.** Any text was taken for a path, and missing folders were made.

**Fix.** Every file or folder on the command line is read by `LocalPaths`, which refuses one that begins like an address. At first that missed `me@nas:/b` and `10.0.0.1:/b`, which a tester found; those two cases of the test failed until it was widened. The other cases were run only with the fix.

**Cost.** A relative path whose first folder ends in a colon needs `./` in front.

**Second look.** Addresses were refused by `backup`, `load`, `import`, `sql --file` and `node --dir`, and a path with `./` in front was still taken. Backups to `me@nas:/b` and `10.0.0.1:/b` were still confirmed, and lay in a local folder. Those are now refused too.
