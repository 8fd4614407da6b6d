# `unit drain` waits for a corrupt block without a message

Found by the model that examined the drain's known issue.

**How it showed.** The command waited without end and printed nothing. Only `status` named the image and the offset, and only among its first five failing jobs.

**Cause.** The command polled the unit's allocated bytes alone, and the drain's task had no detail for a failing file.

**Fix.** The task's detail has that file and its error, and the command prints each new detail.

**Cost.** One more admin request per poll.

**Test.** The script `drain_hides_unreadable_block`, which also follows the advice and compares the image.
