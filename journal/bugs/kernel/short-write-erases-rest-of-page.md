# A short buffered write on Linux erased the rest of its page

Reproduced by the model that fixed the NFS server. [A related entry](cleared-direct-flag-erases-rest-of-page.md) has its cause.
It is [fixed](../../decisions/linux-write-layouts.md) for a file that is opened without `O_DIRECT`, and remains if a program clears that flag.

**Test.** The script `kernel/short_write_erases_rest_of_page` passes with `--buffered`, and is an expected failure without.
