package nodefault

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// flipsPerFile is high enough that the workload reads some of the corrupt blocks.
const flipsPerFile = 200

// flipStoredBits corrupts the data files of a running replica's store, and one random file of the store.
func (i *Injector) flipStoredBits(_ context.Context, victim *node) error {
	random := rand.New(rand.NewPCG(i.drawSeed(), 0))
	paths, err := filepath.Glob(filepath.Join(victim.DataDirectory, "store", "*"))
	if len(paths) == 0 {
		return errors.Join(err, errors.New("the replica has no store"))
	}
	otherPath := paths[random.IntN(len(paths))]
	for _, path := range paths {
		switch name := filepath.Base(path); {
		case name == "log" || name == "data" || name == "ring" || strings.HasPrefix(name, "home-"):
			err = errors.Join(err, flipBits(path, flipsPerFile, random))
		case path == otherPath:
			err = errors.Join(err, flipBits(path, 1, random))
		}
	}
	return err
}

// flipBits inverts a bit of a nonzero byte in each of up to count random allocated blocks of a sparse file.
func flipBits(path string, count int, random *rand.Rand) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	offsets := listAllocatedBlocks(file)
	random.Shuffle(len(offsets), func(a, b int) { offsets[a], offsets[b] = offsets[b], offsets[a] })
	block := make([]byte, base.BlockSize)
	for _, offset := range offsets {
		length, _ := file.ReadAt(block, offset) // The last block may be short.
		start := random.IntN(max(1, length))
		index := slices.IndexFunc(block[start:length], func(value byte) bool { return value != 0 })
		if index < 0 {
			continue
		}
		_, err = file.WriteAt([]byte{block[start+index] ^ 1<<random.IntN(8)}, offset+int64(start+index))
		count--
		if err != nil || count == 0 {
			break
		}
	}
	return errors.Join(err, file.Sync())
}

func listAllocatedBlocks(file *os.File) (offsets []int64) {
	for end := int64(0); ; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil { // ENXIO at the end of the file.
			return offsets
		}
		for offset := start; offset < end; offset += base.BlockSize {
			offsets = append(offsets, offset)
		}
	}
}

// waitUntilRepaired returns after the resynchronization, because the mirror has the only intact copy until then.
func (i *Injector) waitUntilRepaired(ctx context.Context, victim *node) error {
	unitName := i.landings[victim].unitName
	if err := wait.UntilTime(ctx, time.Now().Add(statusLag)); err != nil {
		return err
	}
	return wait.UntilSuccess(ctx, func() error {
		err := i.waitUntilInSync(ctx, unitName)
		for replica := range i.landings {
			if i.getUnitName(replica) == unitName && err == nil {
				err = control.FaultClient{MetricsURL: replica.MetricsURL}.ScrubUnchangedData(ctx)
			}
		}
		return err
	})
}
