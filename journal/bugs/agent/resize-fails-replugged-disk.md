# A resize fails a disk that was plugged in again (open)

A model tester found it.

**Symptom.** An NBD disk with `reconnect-delay` on the command line is plugged in again without it. After `image resize` its requests fail permanently.

**Cause.** `hasReconnectDelay` takes the command line for the options of every later connection to that socket.

**Test.** `test/reproductions/testdata/resize_fails_replugged_disk.py`
