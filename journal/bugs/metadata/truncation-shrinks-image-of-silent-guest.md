# A truncation shrinks the image of a silent guest

**Found by** a model tester.

**How it showed.** While a guest's agent was stopped, a Go tool and a Linux mount truncated its image to 0, although a removal and a resize were refused.

**Cause.** `State.checkNoOtherReader` considers only readers, and the truncation takes the image like a first write.

**Fix.** The servers refuse a shrink beside another guest. The Go client takes an image before it truncates, so it first asks for the members, which costs such a shrink one request.

**Script.** `truncation_shrinks_image_of_silent_guest`.
