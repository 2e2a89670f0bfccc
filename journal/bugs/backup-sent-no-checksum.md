# A backup sent its files to S3 without a checksum

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a review of 377fade0 (Z5)
- **Reproduction:** none
- **Test:** `S3TargetTest.anUploadHasAChecksum`

**How it showed.** By reading. A file that was damaged on its way would be shared by all later backups, and a bucket with Object Lock refuses such uploads.

**Cause.** Amazon's newer checksums were turned off for the sake of other servers, and nothing took their place.

**Fix.** Each upload and each part has `Content-MD5`. We have tried no bucket with Object Lock. A backup still does not notice that a lifecycle rule has archived its files.

**Cost.** Each file is read twice from the store, and hashed once more.
