# A short buffered write on Linux erases the rest of its page (open)

Reproduced by the model that fixed the NFS server. [A related entry](cleared-direct-flag-erases-rest-of-page.md) has its cause, and why it stays.

**Test.** The script `short_write_erases_rest_of_page`, as an expected failure.
