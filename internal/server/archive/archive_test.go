package archive

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	kibibyte, mebibyte = 1 << 10, 1 << 20
	allocatableSize    = 6 * mebibyte
)

var (
	errPowerLoss, errUnreadable = errors.New("power loss"), errors.New("medium error")
	// The ranges are neither sorted nor adjacent, so that frames straddle them.
	testArea      = Area{base.NewRange(base.DeviceOffset(4*mebibyte), mebibyte+12*kibibyte), base.NewRange(base.DeviceOffset(8*kibibyte), 3*mebibyte)}
	startPosition = base.ArchivePosition{Index: 7, Hash: 9}
)

type memoryDisk struct {
	data       []byte
	unreadable base.DeviceRange
	// tearing, if not nil, selects the sectors that the next write stores before it fails.
	tearing *rand.Rand
}

func newMemoryDisk() *memoryDisk {
	return &memoryDisk{data: make([]byte, allocatableSize+16*base.BlockSize)}
}

func (d *memoryDisk) readBlocks(blocks base.DeviceRange) ([]byte, error) {
	if blocks.Overlaps(d.unreadable) || blocks.Length() > MaxReadSize {
		return nil, errUnreadable
	}
	return slices.Clone(d.data[blocks.Start:blocks.End]), nil
}

func (d *memoryDisk) writeBlocks(ranges []base.DeviceRange, data []byte) error {
	for _, r := range ranges {
		for ; !r.IsEmpty(); r.Start, data = r.Start+base.SectorSize, data[base.SectorSize:] {
			if d.tearing == nil || d.tearing.IntN(8) > 0 {
				copy(d.data[r.Start:], data[:base.SectorSize])
			}
		}
	}
	if d.tearing != nil {
		d.tearing = nil
		return errPowerLoss
	}
	return nil
}

func (d *memoryDisk) newVolume(t *testing.T, keyByte byte) Volume {
	volume, err := NewVolume(Device{d.readBlocks, d.writeBlocks}, [16]byte{keyByte})
	require.NoError(t, err)
	return volume
}

func generateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func createLog(volume Volume, snapshot []byte) (Log, error) {
	return volume.CreateLog(testArea, 5, startPosition, func(output io.Writer) error {
		_, err := output.Write(snapshot)
		return err
	})
}

func readLog(volume Volume, log Log) (snapshot []byte, commands [][]byte, err error) {
	if snapshot, err = io.ReadAll(volume.OpenSnapshot(log)); err != nil {
		return nil, nil, err
	}
	err = volume.ReplayCommands(log, func(command []byte) error {
		commands = append(commands, command)
		return nil
	})
	return snapshot, commands, err
}

func TestTornAppendsLoseNoDurableCommand(t *testing.T) {
	for seed := range uint64(10) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), newMemoryDisk()
		volume, snapshot := disk.newVolume(t, 1), generateBytes(random, random.IntN(2*mebibyte))
		require.NoError(t, volume.Preallocate(testArea))
		labeled, err := createLog(volume, snapshot)
		require.NoError(t, err)
		log := labeled
		var expected [][]byte
		for !errors.Is(err, ErrFull) {
			batch := [][]byte{generateBytes(random, 1+random.IntN(100)), generateBytes(random, 1<<random.IntN(18))}
			if random.IntN(4) == 0 {
				disk.tearing = random
			}
			previousEnd := log.End
			if err = volume.AppendCommands(&log, batch); errors.Is(err, errPowerLoss) {
				log = labeled
				require.NoError(t, volume.FindEnd(&log))
			}
			if log.End != previousEnd {
				expected = append(expected, batch...)
			}
		}
		actualSnapshot, commands, err := readLog(volume, log)
		require.NoError(t, err)
		if !bytes.Equal(actualSnapshot, snapshot) || !reflect.DeepEqual(commands, expected) || volume.FindLastIndex(log) != startPosition.Index+uint64(len(expected)) {
			t.Fatalf("seed %d: read %d snapshot bytes and %d commands, expected %d and %d", seed, len(actualSnapshot), len(commands), len(snapshot), len(expected))
		}
	}
}

func newLogWithCommands(t *testing.T, volume Volume, commands ...string) (labeled Log) {
	labeled, err := createLog(volume, []byte("CHAP secret"))
	require.NoError(t, err)
	log := labeled
	for _, command := range commands {
		require.NoError(t, volume.AppendCommands(&log, [][]byte{[]byte(command)}))
	}
	return labeled
}

func TestFramesOfAnEarlierLogAreIgnored(t *testing.T) {
	volume := newMemoryDisk().newVolume(t, 1)
	newLogWithCommands(t, volume, "first", "second")
	log := newLogWithCommands(t, volume, "first")
	require.NoError(t, volume.FindEnd(&log))
	if expected := startPosition.Advance([]byte("first")); log.End.Position != expected || volume.FindLastIndex(log) != expected.Index {
		t.Fatalf("the log ends at %v, expected %v", log.End.Position, expected)
	}
}

func TestDamageIsNotTakenForTheEnd(t *testing.T) {
	disk := newMemoryDisk()
	volume := disk.newVolume(t, 1)
	labeled := newLogWithCommands(t, volume, "first", "second", "third")
	complete, truncated, secondFrame := labeled, labeled, testArea[0].Start+2*base.BlockSize
	require.NoError(t, volume.FindEnd(&complete))

	disk.unreadable = base.NewRange(secondFrame, base.BlockSize)
	require.ErrorIs(t, volume.FindEnd(new(labeled)), errUnreadable)
	disk.unreadable = base.NewRange(secondFrame+3*base.BlockSize, base.BlockSize)
	require.NoError(t, volume.FindEnd(new(labeled)))

	disk.unreadable = base.DeviceRange{}
	disk.data[int(secondFrame)+frameHeaderSize] ^= 1
	require.NoError(t, volume.FindEnd(&truncated))
	if lastIndex := volume.FindLastIndex(truncated); truncated.End.Position.Index != startPosition.Index+1 || lastIndex != complete.End.Position.Index {
		t.Errorf("the log ends at %v with last index %d, expected one command of three", truncated.End.Position, lastIndex)
	}
	_, _, err := readLog(volume, complete)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestLogNeedsItsKey(t *testing.T) {
	disk := newMemoryDisk()
	log := newLogWithCommands(t, disk.newVolume(t, 1), "CHAP secret")
	if bytes.Contains(disk.data, []byte("CHAP")) {
		t.Error("the disk holds plain text")
	}
	_, _, err := readLog(disk.newVolume(t, 2), log)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestOversizedSnapshotReportsItsSize(t *testing.T) {
	log, err := createLog(newMemoryDisk().newVolume(t, 1), make([]byte, 5*mebibyte))
	require.ErrorIs(t, err, ErrFull)
	if expected := uint64(5*mebibyte + base.BlockSize); log.Start.Offset != expected {
		t.Fatalf("the snapshot needs %d bytes, expected %d", log.Start.Offset, expected)
	}
}

func TestLabelSurvivesATornWriteOrADamagedBlock(t *testing.T) {
	random, disk, groups := rand.New(rand.NewPCG(1, 0)), newMemoryDisk(), GetLabelGroups(allocatableSize)
	volume := disk.newVolume(t, 1)
	var durable Label
	for index := range uint64(200) {
		next := durable
		next.Zeroing.StartedIndex, next.Log.Area = index+1, slices.Repeat(testArea, 40)
		if disk.unreadable = (base.DeviceRange{}); index%2 == 1 {
			disk.tearing = random
		}
		writeErr := volume.WriteLabel(groups[1], next)
		if next.Sequence++; writeErr == nil {
			disk.unreadable = base.NewRange(groups[1].Start+base.DeviceOffset(random.IntN(4)*base.BlockSize), base.BlockSize)
		}
		actual, err := volume.ReadLabel(groups[:]...)
		require.NoError(t, err)
		if !reflect.DeepEqual(actual, next) && (writeErr == nil || !reflect.DeepEqual(actual, durable)) {
			t.Fatalf("after a write with error %v the label is %+v, expected %+v", writeErr, actual, next)
		}
		durable = actual
	}
	disk.unreadable = base.NewRange(groups[1].Start, 2*base.BlockSize)
	_, err := volume.ReadLabel(groups[:]...)
	require.ErrorIs(t, err, errUnreadable)
}

// The fixture is a device of 10 blocks: a log in the first two, and its label in the first group.
func TestFormat1IsReadable(t *testing.T) {
	data, err := os.ReadFile("testdata/format-1")
	require.NoError(t, err)
	volume, groups := (&memoryDisk{data: append(data, make([]byte, 8*base.BlockSize)...)}).newVolume(t, 1), GetLabelGroups(2*base.BlockSize)
	label, err := volume.ReadLabel(groups[:]...)
	require.NoError(t, errors.Join(err, volume.FindEnd(&label.Log)))
	snapshot, commands, err := readLog(volume, label.Log)
	require.NoError(t, err)
	if string(snapshot) != "snapshot" || len(commands) != 1 || string(commands[0]) != "command" || label.Zeroing != (base.ZeroingStamp{StartedIndex: 3, CompletedIndex: 2}) ||
		label.Log.History != 5 || label.Log.End.Position != startPosition.Advance(commands[0]) {
		t.Fatalf("read label %+v, snapshot %q and commands %q", label, snapshot, commands)
	}
}

func TestLabelOfAnotherKeyHasItsZeroingStamp(t *testing.T) {
	disk, group := newMemoryDisk(), GetLabelGroups(allocatableSize)[0]
	writer, stamps := disk.newVolume(t, 1), []base.ZeroingStamp{{StartedIndex: 5, CompletedIndex: 5}, {StartedIndex: 9, CompletedIndex: 5}, {StartedIndex: 9, CompletedIndex: 9}}
	requireStamp := func(expected base.ZeroingStamp) {
		label, err := disk.newVolume(t, 2).ReadLabel(group)
		require.ErrorIs(t, err, ErrUndecryptable)
		if label.Zeroing != expected {
			t.Fatalf("the stamp is %+v, expected %+v", label.Zeroing, expected)
		}
	}
	for sequence, stamp := range stamps {
		require.NoError(t, writer.WriteLabel(group, Label{Sequence: uint64(sequence), Zeroing: stamp}))
		requireStamp(stamp)
	}
	require.NoError(t, writer.writeBlocks(Area{group}, 0, writer.encodeFrame(0, 0, nil))) // As release 0.4.0 writes a version.
	requireStamp(base.ZeroingStamp{})
}

func TestLabelOfAnotherKeyIsNotAbsent(t *testing.T) {
	disk, group := newMemoryDisk(), GetLabelGroups(allocatableSize)[0]
	_, err := disk.newVolume(t, 2).ReadLabel(group)
	require.NoError(t, err)
	require.NoError(t, disk.newVolume(t, 1).WriteLabel(group, Label{}))
	_, err = disk.newVolume(t, 2).ReadLabel(group)
	require.ErrorIs(t, err, ErrUndecryptable)
}
