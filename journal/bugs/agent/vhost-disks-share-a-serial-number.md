# Two vhost-user disks had the same serial number

Found by a model tester. The serial number was the first 20 bytes of the image's name, so `/dev/disk/by-id` could name the wrong disk.

**Fix.** A name of 20 bytes or more gives its first 11 bytes, a hyphen and 40 bits of its SHA-256. A name of exactly 20 bytes is hashed too, because it equals the serial number of an existing longer one.
Guests mount by that number, so a stored flag selects the rule: files from before cluster version 7 keep theirs, also through `import --overwrite`.

The file id would be exactly unique, but would change with each export and import, and with each `import --overwrite`.

**Test.** `TestVhostUserDisksWithACommonPrefixHaveDistinctSerialNumbers` in `test/migration`, `TestOnlyHashedSerialNumbersTellLongNamesApart` in `internal/agent`, and `TestOnlyNewImagesGetHashedSerialNumbers` in `internal/metadata`.
