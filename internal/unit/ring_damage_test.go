package unit_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

const ringHomeFileName = "home-00000"

var ringTableFileNames = []string{"table-00000-0", "table-00000-1", "directory-0", "directory-1"}

func skipWithoutRing(t *testing.T) {
	if !isRingSelected() {
		t.Skip("the test damages the files of the ring")
	}
}

func getStorePath(process *unittest.Process, fileName string) string {
	return filepath.Join(process.Settings.DataDirectory, "store", fileName)
}

// readFirstPage returns nil if the file does not exist yet.
func readFirstPage(t *testing.T, process *unittest.Process, fileName string) []byte {
	file, err := os.Open(getStorePath(process, fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	require.NoError(t, err)
	page := make([]byte, base.BlockSize)
	_, err = file.ReadAt(page, 0)
	require.NoError(t, errors.Join(err, file.Close()))
	return page
}

func writeFirstPage(t *testing.T, process *unittest.Process, fileName string, page []byte) {
	writePage(t, process, fileName, 0, page)
}

func writePage(t *testing.T, process *unittest.Process, fileName string, index int64, page []byte) {
	file, err := os.OpenFile(getStorePath(process, fileName), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(page, index*base.BlockSize)
	require.NoError(t, errors.Join(err, file.Close()))
}

// ageLog overwrites a range beyond the blocks that tests verify, so that the ring reuses its slots.
func (s session) ageLog() {
	for range 10 {
		s.saveBlocks(1<<16, 1024, 9)
	}
}

// destageFirstBlock returns once block 0 has value at home, and has left the log.
func (s session) destageFirstBlock(t *testing.T, process *unittest.Process, value byte) {
	testcluster.WaitUntil(t, "block 0 is destaged", func() bool {
		s.ageLog()
		return bytes.Count(readFirstPage(t, process, ringHomeFileName), []byte{value}) == base.BlockSize
	})
	s.ageLog()
}

// startDegradedPair returns a pair whose primary alone has the last changes to blocks 0 to 15, and the pages that it had before them.
func startDegradedPair(t *testing.T, isCrash bool) (u *unittest.Unit, oldPages map[string][]byte) {
	u, oldPages = unittest.StartUnit(t, 2), map[string][]byte{}
	primary, host := u.Processes[0], registerKey(t, u, 1)
	host.saveBlocks(0, 300, 1)
	require.NoError(t, host.runCommand(newDiscard(4, 4)))
	host.destageFirstBlock(t, primary, 1)
	for _, name := range append([]string{ringHomeFileName}, ringTableFileNames...) {
		oldPages[name] = readFirstPage(t, primary, name)
	}
	u.Processes[1].Stop()
	u.Converge()
	host = logIn(t, u, 1)
	host.saveBlocks(0, 8, 2)
	require.NoError(t, host.runCommand(newDiscard(8, 4)))
	host.destageFirstBlock(t, primary, 2)
	host.saveBlocks(12, 4, 3)
	if isCrash {
		crashProcess(t, primary)
	}
	primary.Stop()
	return u, oldPages
}

// requireIntactReplicas starts the result of startDegradedPair, and reads from each replica in turn.
func requireIntactReplicas(t *testing.T, u *unittest.Unit) {
	u.Processes[0].Start()
	u.Processes[1].Start()
	u.Converge()
	for range u.Processes {
		reader := logIn(t, u, 1)
		reader.requireBlocks(0, 8, 2)
		reader.requireBlocks(8, 4, 0)
		reader.requireBlocks(12, 4, 3)
		reader.requireBlocks(16, 284, 1)
		if u.Record.IsRedundant() {
			failOver(u)
		}
	}
}

func TestTwoDamagedTablesOfTheRingLoseNothing(t *testing.T) {
	skipWithoutRing(t)
	for caseIndex, names := range [][2]int{{0, 1}, {2, 3}, {0, 2}, {1, 2}} {
		for damageIndex, damages := range [][2]string{{"zeroed", "zeroed"}, {"outdated", "outdated"}, {"zeroed", "outdated"}} {
			t.Run(fmt.Sprint(ringTableFileNames[names[0]], "/", ringTableFileNames[names[1]], "/", damages), func(t *testing.T) {
				t.Parallel()
				u, oldPages := startDegradedPair(t, (caseIndex+damageIndex)%2 == 1)
				for index, damage := range damages {
					name := ringTableFileNames[names[index]]
					writeFirstPage(t, u.Processes[0], name, map[string][]byte{"zeroed": make([]byte, base.BlockSize), "outdated": oldPages[name]}[damage])
				}
				requireIntactReplicas(t, u)
			})
		}
	}
}

func TestDamagedBlockUnderTwoDamagedTablesIsRepairedFromAStaleSecondary(t *testing.T) {
	skipWithoutRing(t)
	t.Parallel()
	u, _ := startDegradedPair(t, false)
	for name, index := range map[string]int64{ringTableFileNames[0]: 0, ringTableFileNames[1]: 0, ringHomeFileName: 20} {
		writePage(t, u.Processes[0], name, index, make([]byte, base.BlockSize))
	}
	requireIntactReplicas(t, u)
}

// The secondary has outdated copies of blocks 0 to 15, and current ones of the damaged blocks.
func TestDamagedBlocksUnderTwoDamagedTablesAreRepairedFromAStaleSecondary(t *testing.T) {
	skipWithoutRing(t)
	t.Parallel()
	u, _ := startDegradedPair(t, true)
	for _, name := range ringTableFileNames[:2] {
		writeFirstPage(t, u.Processes[0], name, make([]byte, base.BlockSize))
	}
	for _, index := range []int64{20, 21, 22, 100, 255} {
		writePage(t, u.Processes[0], ringHomeFileName, index, bytes.Repeat([]byte{byte(index)}, base.BlockSize))
	}
	requireIntactReplicas(t, u)
}

// Blocks 0 to 99 change while the secondary is away. Eight of the others are damaged, which no search among so many differences finds.
func TestUnchangedBlocksUnderTwoDamagedTablesKeepTheirCopiesOnAStaleSecondary(t *testing.T) {
	skipWithoutRing(t)
	for name, isWrittenAgain := range map[string]bool{"idle": false, "written again": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := unittest.StartUnit(t, 2)
			primary, host := u.Processes[0], registerKey(t, u, 1)
			host.saveBlocks(0, 256, 1)
			host.destageFirstBlock(t, primary, 1)
			time.Sleep(time.Second) // The primary learns that the secondary has them.
			u.Processes[1].Stop()
			u.Converge()
			host = logIn(t, u, 1)
			for index := range 100 {
				host.saveBlocks(index, 1, byte(2+index))
			}
			host.destageFirstBlock(t, primary, 2)
			primary.Stop()
			for _, name := range ringTableFileNames[:2] {
				writeFirstPage(t, primary, name, make([]byte, base.BlockSize))
			}
			for index := int64(180); index < 256; index += 10 {
				writePage(t, primary, ringHomeFileName, index, bytes.Repeat([]byte{byte(index)}, base.BlockSize))
			}
			primary.Start()
			firstValue := byte(2)
			if isWrittenAgain {
				u.Converge()
				host, firstValue = logIn(t, u, 1), 3
				host.saveBlocks(0, 1, firstValue)
				host.destageFirstBlock(t, primary, firstValue)
			}
			u.Processes[1].Start()
			u.Converge()
			for range u.Processes {
				reader := logIn(t, u, 1)
				reader.requireBlocks(0, 1, firstValue)
				for index := 1; index < 100; index++ {
					reader.requireBlocks(index, 1, byte(2+index))
				}
				reader.requireBlocks(100, 156, 1)
				if u.Record.IsRedundant() {
					failOver(u)
				}
			}
		})
	}
}

func TestLostWritesToTheRingNeverGiveTheOldDataOfAPeer(t *testing.T) {
	skipWithoutRing(t)
	t.Parallel()
	u, oldPages := startDegradedPair(t, false)
	for _, name := range []string{ringHomeFileName, ringTableFileNames[0], ringTableFileNames[1]} {
		writeFirstPage(t, u.Processes[0], name, oldPages[name])
	}
	u.Processes[0].Start()
	u.Processes[1].Start()
	u.Converge()
	for range u.Processes {
		reader := logIn(t, u, 1)
		requireError(t, reader.runCommand(newRead(0, 1)), scsi.SenseUnrecoveredReadError.Err())
		reader.requireBlocks(1, 7, 2)
		reader.requireBlocks(8, 4, 0)
		reader.requireBlocks(12, 4, 3)
		reader.requireBlocks(16, 284, 1)
		if u.Record.IsRedundant() {
			failOver(u)
		}
	}
}

func TestEntriesThatTheRingCannotRebuildAreRepairedFromTheMirror(t *testing.T) {
	skipWithoutRing(t)
	t.Parallel()
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 300, 1)
	host.destageFirstBlock(t, u.Processes[0], 1)
	for _, name := range []string{ringHomeFileName, ringTableFileNames[0], ringTableFileNames[1]} {
		writeFirstPage(t, u.Processes[0], name, make([]byte, base.BlockSize))
	}
	host.requireBlocks(0, 300, 1)
	u.Processes[1].Stop()
	u.Converge()
	logIn(t, u, 1).requireBlocks(0, 300, 1)
}
