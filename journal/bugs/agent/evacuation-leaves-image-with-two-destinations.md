# `host evacuate` leaves an image that has two destinations (open)

Known from the code or the design, and reproduced by a model.

**Symptom.** An image is open on two other live hosts. After 12 s the command fails, names it, and asks for `image move`.

**Cause.** The servers cannot tell which destination will run the guest.

**Why it is open.** The wrong choice would revoke that guest. No fix was attempted when the script was written.

**Test.** The script `evacuation_leaves_image_with_two_destinations`, as an expected failure.
