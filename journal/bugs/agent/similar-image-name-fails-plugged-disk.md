# A plugged disk got I/O errors if its name ended that of another disk

Found by a model tester of the agent's fixes. The image "data" was plugged into a paused destination whose command line had the image "metadata".

**Cause.** [The check for a plugged disk](disk-plugged-into-paused-destination-fails.md) searched the whole command line for the name of the socket.

**Fix.** The search skips the paths of the agent's other writable sockets.

**Test.** The script `similar_image_name_fails_plugged_disk`.
