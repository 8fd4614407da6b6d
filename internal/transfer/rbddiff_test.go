package transfer

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func applyStream(stream []byte) (header DiffHeader, image []byte, err error) {
	reader, err := NewDiffReader(bytes.NewReader(stream))
	if err != nil {
		return header, nil, err
	}
	image = bytes.Repeat([]byte{0xff}, int(min(reader.Size, 16<<20)))
	return reader.DiffHeader, image, reader.readRecords(func(offset, length int64, data []byte) error {
		clear(image[offset:][:length])
		copy(image[offset:], data)
		return nil
	})
}

func TestDiffStreamSurvivesEncoding(t *testing.T) {
	header := DiffHeader{FromSnapshot: "a", ToSnapshot: "b c", FromID: 1<<64 - 1, ToID: 3, SectorSize: 4096, Size: 2*chunkBytes + 777}
	expected := bytes.Repeat([]byte{0xff}, int(header.Size))
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected[100:])
	clear(expected[5000:30000])
	var stream bytes.Buffer
	writer := newDiffWriter(&stream, header)
	require.NoError(t, splitAtZeros(100, header.Size-100, expected[100:], writer.writeRecord))
	require.NoError(t, writer.output.Flush())
	require.NoError(t, FinishDiff(&stream))
	if limit := len(expected) - 16<<10; stream.Len() > limit {
		t.Errorf("the stream has %d bytes, expected at most %d without the zero blocks", stream.Len(), limit)
	}
	actualHeader, actual, err := applyStream(stream.Bytes())
	require.NoError(t, err)
	require.Equal(t, actualHeader, header)
	require.Equal(t, bytes.Equal(actual, expected), true)
}

func TestInvalidDiffStreamsAreRefused(t *testing.T) {
	encode := func(value uint64) string { return string(littleEndian.AppendUint64(nil, value)) }
	header := diffBanner + "f\x01\x00\x00\x00a" + "s" + encode(100)
	valid := header + "w" + encode(97) + encode(3) + "abc" + "z" + encode(0) + encode(100) + "e"
	_, _, err := applyStream([]byte(valid))
	require.NoError(t, err)
	expectedErrors := map[string]string{
		"":                                         "is empty",
		"QFI\xfb":                                  "no difference stream",
		"rbd diff v2\n":                            "only 'rbd diff v1'",
		diffBanner + "e":                           "no size record",
		diffBanner + "s" + encode(1<<63):           "the image size is 9223372036854775808",
		diffBanner + "t\xff\xff\xff\xff":           "the length of a snapshot name is 4294967295",
		header + "s" + encode(1):                   "unexpected tag 's'",
		header + "t\x09\x00\x00\x00fencefs@1":      "not two content ids",
		header + "x":                               "unexpected tag 'x'",
		header + "z" + encode(101):                 "the offset of a record is 101",
		header + "w" + encode(98) + encode(3):      "the length of a record is 3, and the limit is 2",
		header + "w" + encode(1) + encode(1<<64-1): "the length of a record is 18446744073709551615",
		valid[:len(valid)-1] + "t":                 "unexpected tag 't'",
		valid + valid:                              "data follows the end record",
	}
	for length := 1; length < len(valid); length++ {
		expectedErrors[valid[:length]] = "is truncated"
	}
	for stream, expected := range expectedErrors {
		if _, _, err := applyStream([]byte(stream)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("stream %q gives error %v, expected %q", stream, err, expected)
		}
	}
}
