// Package quorum holds barriers until every member has acknowledged them. It does no I/O.
package quorum

import (
	"fmt"
	"slices"
)

// Ticket numbers the barriers of a Queue from 1. Acknowledging one acknowledges all earlier ones.
type Ticket uint64

// Queue is a sequence of barriers. It is not safe for concurrent use. The zero value has no members.
type Queue[Member comparable, Barrier any] struct {
	members    []progress[Member]
	lastTicket Ticket
	waiting    []Barrier // The last has lastTicket.
}

type progress[Member comparable] struct {
	member       Member
	acknowledged Ticket
}

// Enqueue adds barrier, unless there is no member to wait for.
func (q *Queue[Member, Barrier]) Enqueue(barrier Barrier) (ticket Ticket, isWaiting bool) {
	if len(q.members) == 0 {
		return 0, false
	}
	q.lastTicket++
	q.waiting = append(q.waiting, barrier)
	return q.lastTicket, true
}

// AddMember makes the waiting barriers, and all later ones, wait for member too.
func (q *Queue[Member, Barrier]) AddMember(member Member) {
	if q.findMember(member) < 0 {
		q.members = append(q.members, progress[Member]{member: member})
	}
}

// ReplaceMembers starts an epoch, in which no member has acknowledged anything. It returns the barriers that pass.
func (q *Queue[Member, Barrier]) ReplaceMembers(members ...Member) (passed []Barrier) {
	q.members = nil
	for _, member := range members {
		q.AddMember(member)
	}
	return q.takePassed(nil)
}

// Acknowledge appends to passed the barriers that now pass. It ignores a member of an earlier epoch.
func (q *Queue[Member, Barrier]) Acknowledge(member Member, ticket Ticket, passed []Barrier) []Barrier {
	if ticket > q.lastTicket {
		panic(fmt.Sprintf("ticket %d is acknowledged, but the last one is %d", ticket, q.lastTicket))
	}
	if index := q.findMember(member); index >= 0 {
		q.members[index].acknowledged = max(q.members[index].acknowledged, ticket)
	}
	return q.takePassed(passed)
}

func (q *Queue[Member, Barrier]) findMember(member Member) int {
	return slices.IndexFunc(q.members, func(other progress[Member]) bool { return other.member == member })
}

func (q *Queue[Member, Barrier]) takePassed(passed []Barrier) []Barrier {
	committed := q.lastTicket
	for _, member := range q.members {
		committed = min(committed, member.acknowledged)
	}
	passedCount := max(0, len(q.waiting)-int(q.lastTicket-committed))
	passed = append(passed, q.waiting[:passedCount]...)
	q.waiting = slices.Delete(q.waiting, 0, passedCount)
	return passed
}
