# A temporary rename failed an NBD guest permanently

Found by a model tester of the fixes. A read-only guest's image had another name for 4 s, during which its agent restarted.

**Cause.** [The failing export](bug-guest-of-replaced-image-hangs-after-agent-restart.md) was also served for a missing name, so QEMU stopped reconnecting.

**Fix.** A missing name refuses the handshake, as before.

**Cost.** The guest of a deleted image waits for its `reconnect-delay`.

**Test.** The script.
