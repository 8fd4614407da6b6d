// Package extentio turns I/O on a range of a file into SCSI commands on the
// units that its extents name. Clients use it for direct I/O, and the server
// for mediated I/O, so both paths give the same bytes.
package extentio

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// MaxTransferSize lets a write travel as one PDU with immediate data.
	MaxTransferSize = 256 << 10
	// MaxZeroingSize is the 4,096 sectors to which Linux LIO limits WRITE SAME on a file.
	MaxZeroingSize = 2 << 20
)

var zeroSector [base.SectorSize]byte

// Command is a SCSI command and the unit that it is for.
type Command struct {
	initiator.Command
	Unit base.UnitID
}

// CommandList builds commands in storage that it reuses after Reset. Ranges
// must be sector-aligned and mapped by extents without a gap. Each Add method
// returns the commands that it added.
type CommandList struct {
	commands []*Command
	count    int
}

// Reset empties the list. None of its commands may be in flight.
func (l *CommandList) Reset() { l.count = 0 }

// Commands returns everything added since Reset.
func (l *CommandList) Commands() []*Command { return l.commands[:l.count] }

func (l *CommandList) add(unit base.UnitID, cdb scsi.CDB) *Command {
	if l.count == len(l.commands) {
		storage := make([]Command, max(l.count, 1))
		for index := range storage {
			l.commands = append(l.commands, &storage[index])
		}
	}
	command := l.commands[l.count]
	l.count++
	*command = Command{initiator.Command{CDB: cdb}, unit}
	return command
}

// addPrefix adds a command for the first maxSize bytes of extent, and removes
// them from extent. It returns the command and the range that it covers.
func (l *CommandList) addPrefix(extent *base.Extent, maxSize uint64, newCDB func(base.LBA, uint32) scsi.CDB) (*Command, base.FileRange) {
	prefix := base.NewRange(extent.Range.Start, min(extent.Range.Length(), maxSize))
	command := l.add(extent.Unit, newCDB(extent.Storage.LBA(), uint32(prefix.Length()/base.SectorSize)))
	extent.Range.Start = prefix.End
	extent.Storage += base.DeviceOffset(prefix.Length())
	return command, prefix
}

// AddRead adds the commands that read into data from offset, and zeroes the
// parts of data whose extents have none.
func (l *CommandList) AddRead(extents Map, offset base.FileOffset, data []byte) []*Command {
	first := l.count
	for extent := range extents.Clip(base.NewRange(offset, uint64(len(data)))) {
		if !HasData(extent) {
			clear(data[extent.Range.Start-offset : extent.Range.End-offset])
			continue
		}
		for !extent.Range.IsEmpty() {
			command, part := l.addPrefix(&extent, MaxTransferSize, scsi.NewRead)
			command.Input = data[part.Start-offset : part.End-offset]
		}
	}
	return l.commands[first:l.count]
}

// AddWrite adds the commands that write data at offset. Its extents must be writable.
func (l *CommandList) AddWrite(extents Map, offset base.FileOffset, data []byte) []*Command {
	first := l.count
	for extent := range extents.Clip(base.NewRange(offset, uint64(len(data)))) {
		for !extent.Range.IsEmpty() {
			command, part := l.addPrefix(&extent, MaxTransferSize, scsi.NewWrite)
			command.Output = data[part.Start-offset : part.End-offset]
		}
	}
	return l.commands[first:l.count]
}

// AddZeroing adds the commands that zero the extents in fileRange that have data.
func (l *CommandList) AddZeroing(extents Map, fileRange base.FileRange) []*Command {
	first := l.count
	for extent := range extents.Clip(fileRange) {
		for HasData(extent) && !extent.Range.IsEmpty() {
			command, _ := l.addPrefix(&extent, MaxZeroingSize, scsi.NewWriteZeroes)
			command.Output, command.MustZero = zeroSector[:], true
		}
	}
	return l.commands[first:l.count]
}

// AddFlush adds a SYNCHRONIZE CACHE that is ordered after the earlier writes of its session.
func (l *CommandList) AddFlush(unit base.UnitID) []*Command {
	l.add(unit, scsi.NewSynchronizeCache()).Ordered = true
	return l.commands[l.count-1 : l.count]
}

// AddKeyCheck adds a READ of no sectors, which succeeds only if the sender's key is registered.
func (l *CommandList) AddKeyCheck(unit base.UnitID) []*Command {
	l.add(unit, scsi.NewRead(0, 0))
	return l.commands[l.count-1 : l.count]
}
