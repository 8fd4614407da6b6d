# An export replaced a file that appeared just before its rename, or that a QEMU had open

**Symptom.** `image export` and `backup` without `--overwrite` replaced an empty file, and one that another program created after the last check.
With the flag they replaced a running QEMU's disk, whose guest then wrote to a deleted inode.

**Cause.** `outputFile.Commit` checked the path, and then called a rename that replaces any file and ignores locks.

**Fix.** Without the flag, `link` creates the name, so the kernel makes the check. With it, the command takes a shared `fcntl` lock on the old file,
tests for any other lock, and holds its own across the rename. That is QEMU's protocol, so a QEMU that starts meanwhile is refused.

| Option | Verdict |
|---|---|
| `renameat2(RENAME_NOREPLACE)` | NFS refuses it, and backups commonly go there |
| `link`, then `unlink` | Chosen. FAT and exFAT refuse it, but hold no sparse file either. The error names `--overwrite`, though only after the copy |
| One as the fallback of the other | A second path that no ordinary test runs |
| An exclusively created placeholder | A crash leaves an empty file under the final name |
| An exclusive lock | It needs write permission on a file that is only being replaced |

**Limit.** The lock is advisory. A QEMU with `locking=off` takes none, and one that is paused between its `open` and its lock has none yet.

On a file system without hard links, the refusal at first came only after the whole copy. The command now links its empty temporary file once before it copies.

**Tests.** `TestExportWithoutHardLinksIsRefusedBeforeTheCopy`, `TestOutputReplacesNoFileWithoutOverwrite`, `TestOutputReplacesNoLockedFile`, `TestFileThatQEMUHasOpenIsNotOverwritten`, and the script
`export_replaces_file_created_before_rename`, which delays the system call with strace.
