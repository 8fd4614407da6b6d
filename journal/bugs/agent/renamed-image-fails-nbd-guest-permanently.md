# A temporary rename failed an NBD guest permanently

Found by a model tester of the fixes. A read-only guest's image had another name for 4 s, during which its agent restarted.

**Cause.** [The failing export](guest-of-replaced-image-hangs-after-agent-restart.md) was also served for a missing name, so QEMU stopped reconnecting.

**Fix.** A reader [resumes by the image's ID](renamed-image-fails-vhost-guest-permanently.md).

**What failed.** Refusing the handshake for a missing name [hung the guest of a deleted image](revoked-guest-of-deleted-image-hangs.md).

**Cost.** None.

**Test.** The script.
