# A partial write erases its page after O_DIRECT is cleared (open)

A model tester of the fixes found it. It is [the partial write's race](bug-partial-write-erases-rest-of-page.md) on a descriptor that was opened with
`O_DIRECT` and lost the flag by `fcntl`: 4 of 60 pages, and then 1 of 200.

**Cause.** The server learns only at the OPEN whether a file is buffered. The defect itself is in the kernel's block layout driver.

**Tried.** Mediating locked buffered writes closed the case without `fcntl`.

**Left to try.** Mediating every write to a file that the host locks, which would end direct writes for QEMU on a mount.

**Test.** The script `kernel/cleared_direct_flag_erases_rest_of_page`, as an expected failure that may pass, because the race is rare.
