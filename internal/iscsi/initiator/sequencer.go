package initiator

// sequencer enforces Command.Ordered in the initiator, for a third-party target.
// Linux LIO applies the ORDERED attribute only once a command's data has arrived,
// so later commands, flushes included, overtake any write that needs an R2T.
//
// Each ordered command starts a generation, and is deferred until the writes of all
// earlier generations have completed. Other commands are never deferred.
type sequencer struct {
	deferred commandQueue
	// pendingCounts[i] counts the uncompleted writes of generation oldest+i, which the
	// i-th deferred command ends. openCount counts those of the newest generation.
	pendingCounts []int
	openCount     int
	oldest        generation
}

type generation uint64

// add moves command to ready, now or once the writes before it have completed.
func (q *sequencer) add(command *Command, ready *commandQueue) {
	if command.Ordered && (q.openCount > 0 || q.deferred.head != nil) {
		q.deferred.push(command)
		q.pendingCounts, q.openCount = append(q.pendingCounts, q.openCount), 0
	} else {
		ready.push(command)
	}
	if command.isWrite() {
		command.generation = q.oldest + generation(len(q.pendingCounts))
		q.openCount++
	}
}

// complete records the status of command, and moves the commands that waited only for it to ready.
func (q *sequencer) complete(command *Command, ready *commandQueue) {
	if !command.isWrite() {
		return
	}
	if index := int(command.generation - q.oldest); index < len(q.pendingCounts) {
		q.pendingCounts[index]--
	} else {
		q.openCount--
	}
	for len(q.pendingCounts) > 0 && q.pendingCounts[0] == 0 {
		ready.push(q.deferred.pop())
		q.pendingCounts = q.pendingCounts[1:]
		q.oldest++
	}
}
