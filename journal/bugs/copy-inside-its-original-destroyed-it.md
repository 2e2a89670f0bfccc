# Through a catalog service, dropping a copy of a table that lay inside its original's folder deleted the original's files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.norDoesACopyInsideItsOriginalsFolder`

**How it showed.** By reading, and then in the test. It is a cousin of [a copy elsewhere](copy-in-a-catalog-service-destroyed-its-original.md).

**Cause.** A table counted as an original if its current version lay anywhere below its location.

**Fix.** The version must lie where Iceberg writes versions: in `metadata`, or in the table's `write.metadata.path`.

**Cost.** A table that was registered from a version elsewhere in its folder can be read but not changed, and leaves its files when it is dropped.

**Second look.** A copy in a subfolder of the original's `metadata` still destroyed it, as a second case of the test showed. The version must now lie in that folder itself.
