# Python could not read a UUID inside an array, a map or a row

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E302)
- **Test:** `PythonTest`, in `package.py`: `test_a_uuid_is_read_at_any_depth`

**Cause.** The first, empty batch was made by `from_pylist`, which has no builder for a nested extension type.

**Fix.** It is made of empty arrays of each type. The test was seen to fail on bcc05fe3.
