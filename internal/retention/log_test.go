package retention

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const testCapacity = 4 * segmentSize

func requireRecords(t *testing.T, log *Log, expected []Record) {
	t.Helper()
	if actual := slices.Collect(log.All()); !slices.EqualFunc(actual, expected, func(a, b Record) bool { return reflect.DeepEqual(a, b) }) {
		t.Fatalf("log has %d records that differ from the %d expected", len(actual), len(expected))
	}
}

// recoverLog returns the one log in directory.
func recoverLog(t *testing.T, directory string) Log {
	t.Helper()
	logs, err := Recover(directory)
	require.NoError(t, err)
	if len(logs) != 1 || string(logs[0].Label()) != "label" {
		t.Fatalf("recovered %d logs, expected 1 with its label", len(logs))
	}
	return logs[0]
}

func TestLogThatCannotGrowIsFull(t *testing.T) {
	log, err := Create(t.TempDir(), 1, testCapacity, nil)
	require.NoError(t, err)
	record := Record{Range: base.FileRange{End: segmentSize}, Data: make([]byte, segmentSize)}
	require.NoError(t, log.Append(record))
	require.NoError(t, log.file.Close()) // Every allocation now fails, as on a full file system.
	if err := log.Append(record); !errors.Is(err, ErrFull) {
		t.Fatalf("Append returned %v, expected ErrFull", err)
	}
	log.Release(log.End())
	require.NoError(t, log.Append(record))
}

func TestLogMatchesQueueModelAcrossRestarts(t *testing.T) {
	for _, directory := range []string{"", t.TempDir()} {
		random := rand.New(rand.NewPCG(3, 4))
		log, err := Create(directory, 1, testCapacity, []byte("label"))
		require.NoError(t, err)
		var model []Record
		for index := range 3000 {
			switch choice := random.IntN(20); {
			case choice < 15:
				record := Record{Range: base.NewRange(base.FileOffset(random.IntN(1<<20)), 512<<random.IntN(10))}
				if choice > 0 {
					record.Data = bytes.Repeat([]byte{byte(index)}, int(record.Range.Length()))
				}
				if err := log.Append(record); err == nil {
					model = append(model, record)
				} else if !errors.Is(err, ErrFull) || len(model) < 4 {
					t.Fatalf("Append with %d records: %v", len(model), err)
				}
			case choice < 19:
				count := random.IntN(len(model) + 1)
				log.Release(log.Start() + Sequence(count))
				require.NoError(t, log.Shrink())
				model = model[count:]
			case index%2 == 0:
				model = slices.DeleteFunc(model, func(Record) bool { return random.IntN(3) == 0 })
				if err := log.Rewrite(model); err != nil {
					t.Fatalf("Rewrite with %d records: %v", len(model), err)
				}
			case directory != "" && len(model) > 0:
				require.NoError(t, log.unmap()) // As the death of the process would.
				log = recoverLog(t, directory)
			}
			requireRecords(t, &log, model)
		}
		log.Release(log.End())
		require.NoError(t, log.Close())
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("an empty log left %v", entries)
		}
	}
}

func TestFindOverlapAndRecordLimit(t *testing.T) {
	log, err := Create("", 1, testCapacity, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	for index := range MaxRecordCount {
		require.NoError(t, log.Append(Record{Range: base.NewRange(base.FileOffset(index%100*512), 512)}))
	}
	if err := log.Append(Record{}); !errors.Is(err, ErrFull) {
		t.Errorf("Append past MaxRecordCount = %v, expected ErrFull", err)
	}
	if sequence, ok := log.FindOverlap(base.FileRange{Start: 512, End: 1024}, 0, 201); !ok || sequence != 101 {
		t.Errorf("FindOverlap = %d, %v, expected 101", sequence, ok)
	}
	if _, ok := log.FindOverlap(base.FileRange{Start: 100 * 512, End: 1 << 20}, 0, log.End()); ok {
		t.Error("FindOverlap matched an adjacent range")
	}
}

func readVersion1File(t *testing.T) []byte {
	compressed, err := os.ReadFile("testdata/version1.retained.gz")
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	contents, err := io.ReadAll(reader)
	require.NoError(t, err)
	return contents
}

func writeLogDirectory(t *testing.T, contents []byte) string {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1.retained"), contents, 0o600))
	return directory
}

func TestRecoverReadsVersion1(t *testing.T) {
	log := recoverLog(t, writeLogDirectory(t, readVersion1File(t)))
	requireRecords(t, &log, []Record{
		{Range: base.FileRange{Start: 8192, End: 8704}, Data: bytes.Repeat([]byte{'b'}, 512), PaddingSize: 12},
		{Range: base.FileRange{Start: 1 << 30, End: 2 << 30}},
	})
	appended := Record{Range: base.FileRange{End: 512}}
	require.NoError(t, log.Append(appended))
	log.Release(log.End() - 1)
	directory := filepath.Dir(log.path)
	require.NoError(t, log.unmap())
	log = recoverLog(t, directory)
	requireRecords(t, &log, []Record{appended})
	require.NoError(t, log.Close())
}

func TestRecoverRefusesDamagedFiles(t *testing.T) {
	for name, offset := range map[string]int{"version": 4, "end": 20, "label size": 27, "position": headerSize + 24 + 19} {
		contents := readVersion1File(t)
		contents[offset] = 0x7f
		if _, err := Recover(writeLogDirectory(t, contents)); err == nil {
			t.Errorf("Recover accepted a damaged %s", name)
		}
	}
	if _, err := Recover(writeLogDirectory(t, readVersion1File(t)[:5000])); err == nil {
		t.Error("Recover accepted a truncated file")
	}
	for _, unfinished := range [][]byte{nil, make([]byte, dataOffset+segmentSize)} {
		if logs, err := Recover(writeLogDirectory(t, unfinished)); err != nil || len(logs) > 0 {
			t.Errorf("Recover of an unfinished file of %d bytes = %d logs, %v", len(unfinished), len(logs), err)
		}
	}
}

func TestRecoverNoticesEveryFlippedBitOutsideTheData(t *testing.T) {
	directory := t.TempDir()
	log, err := Create(directory, 1, testCapacity, []byte("label"))
	require.NoError(t, err)
	for _, data := range [][]byte{nil, make([]byte, 512), nil} {
		require.NoError(t, log.Append(Record{Range: base.NewRange(base.FileOffset(4096), 512), Data: data}))
	}
	log.Release(1)
	const size = unsafe.Sizeof(descriptor{})
	for _, used := range [][2]uintptr{
		{0, unsafe.Offsetof(header{}.label) + uintptr(len("label"))},
		{unsafe.Offsetof(header{}.checksum), unsafe.Offsetof(header{}.checksum) + 4},
		{headerSize + size, headerSize + 3*size},
	} {
		for bit := 8 * used[0]; bit < 8*used[1]; bit++ {
			log.mapping[bit/8] ^= 1 << (bit % 8)
			if _, err := Recover(directory); err == nil {
				t.Fatalf("Recover accepted a flip of bit %d of byte %d", bit%8, bit/8)
			}
			log.mapping[bit/8] ^= 1 << (bit % 8)
		}
	}
	require.NoError(t, log.Close())
}

func TestFailedRewriteKeepsTheRecords(t *testing.T) {
	directory := t.TempDir()
	log, err := Create(directory, 1, testCapacity, []byte("label"))
	require.NoError(t, err)
	record := Record{Range: base.FileRange{End: segmentSize}, Data: bytes.Repeat([]byte{1}, segmentSize)}
	require.NoError(t, log.Append(record))
	require.ErrorIs(t, log.Rewrite(slices.Repeat([]Record{record}, 5)), ErrFull)
	require.NoError(t, log.unmap())
	log = recoverLog(t, directory)
	requireRecords(t, &log, []Record{record})
	require.NoError(t, log.Close())
}

func createLogWithOneRecord(t *testing.T) (log Log, directory string) {
	directory = t.TempDir()
	log, err := Create(directory, 1, testCapacity, []byte("label"))
	require.NoError(t, err)
	require.NoError(t, log.Append(Record{Range: base.FileRange{End: 512}, Data: make([]byte, 512), Writer: 1}))
	return log, directory
}

func TestRecoverNoticesDamagedData(t *testing.T) {
	for _, damage := range []func(*Log){func(log *Log) { log.data[100] ^= 1 }, func(log *Log) { log.extensions.writers[0] ^= 2 },
		func(log *Log) { log.extensions.writers[0] ^= 1 << 15 }} {
		log, directory := createLogWithOneRecord(t)
		damage(&log)
		require.NoError(t, log.Close())
		_, err := Recover(directory)
		require.ErrorIs(t, err, errDamaged)
	}
}

func TestRecoverRemovesTheLogOfAnEarlierBoot(t *testing.T) {
	log, directory := createLogWithOneRecord(t)
	log.header.boot[0] ^= 1
	log.header.checksum = log.header.computeChecksum()
	require.NoError(t, log.Close())
	logs, err := Recover(directory)
	if entries, _ := os.ReadDir(directory); err != nil || len(logs) > 0 || len(entries) > 0 {
		t.Errorf("Recover = %d logs, %v, and left %v; expected none", len(logs), err, entries)
	}
}

func TestRecoverReadsVersion2(t *testing.T) {
	log, directory := createLogWithOneRecord(t)
	log.header.version, log.header.boot, *log.extensions = 2, bootDigest{}, descriptorExtensions{}
	log.header.checksum = log.header.computeChecksum()
	require.NoError(t, log.Close())
	log = recoverLog(t, directory)
	requireRecords(t, &log, []Record{{Range: base.FileRange{End: 512}, Data: make([]byte, 512)}})
}
