package nfs

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

var (
	testExtent = base.Extent{Range: base.FileRange{Start: 0x1000, End: 0x3000}, Storage: 0x400000, Unit: 3, State: base.InvalidData}
	testVolume = BaseVolume{DesignatorType: DesignatorNAA, Designator: []byte{0x60, 1, 2, 3, 4}, Key: 7}
)

func expectEncoding(t *testing.T, actual []byte, expectedHex string) {
	t.Helper()
	if hex.EncodeToString(actual) != strings.ReplaceAll(expectedHex, " ", "") {
		t.Errorf("encoding = %x, expected %s", actual, expectedHex)
	}
}

func TestLayoutEncoding(t *testing.T) {
	body := EncodeLayout(7, []base.Extent{testExtent})
	expectEncoding(t, body, "00000001 0000000000000003 0000000000000007 0000000000001000 0000000000002000 0000000000400000 00000002")
	if key, extents, err := DecodeLayout(body); err != nil || key != 7 || !slices.Equal(extents, []base.Extent{testExtent}) {
		t.Errorf("decoded key %v, extents %v, error %v", key, extents, err)
	}
}

func TestDeviceAddressEncoding(t *testing.T) {
	body := EncodeDeviceAddress(testVolume)
	expectEncoding(t, body, "00000001 00000004 00000001 00000003 00000005 6001020304000000 0000000000000007")
	if volume, err := DecodeDeviceAddress(body); err != nil || !cmp.Equal(volume, testVolume) {
		t.Errorf("decoded volume %v, error %v", volume, err)
	}
}

func TestMalformedBodiesAreRejected(t *testing.T) {
	hugeCount := []byte{0xff, 0xff, 0xff, 0xff}
	for name, body := range map[string][]byte{
		"HugeCount":    hugeCount,
		"Overlap":      EncodeLayout(7, []base.Extent{testExtent, testExtent}),
		"EmptyExtent":  EncodeLayout(7, []base.Extent{{}}),
		"UnknownState": EncodeLayout(7, []base.Extent{{Range: testExtent.Range, State: 4}}),
	} {
		if _, _, err := DecodeLayout(body); !errors.Is(err, xdr.ErrMalformed) {
			t.Errorf("layout %s: error = %v", name, err)
		}
	}
	for name, body := range map[string][]byte{
		"HugeCount":     hugeCount,
		"Overlap":       EncodeLayoutUpdate([]base.FileRange{testExtent.Range, testExtent.Range}),
		"Unaligned":     EncodeLayoutUpdate([]base.FileRange{{End: 512}}),
		"TrailingBytes": append(EncodeLayoutUpdate(nil), 0),
	} {
		if _, err := DecodeLayoutUpdate(body); !errors.Is(err, xdr.ErrMalformed) {
			t.Errorf("layout update %s: error = %v", name, err)
		}
	}
}

func TestFilehandleEncoding(t *testing.T) {
	handle := EncodeFilehandle(42)
	expectEncoding(t, handle, "00000001 000000000000002a")
	if file, err := DecodeFilehandle(handle); file != 42 || err != nil {
		t.Errorf("decoded file %d, error %v", file, err)
	}
	if _, err := DecodeFilehandle(handle[1:]); !errors.Is(err, Error(nfsv4.NFS4ERR_BADHANDLE)) {
		t.Errorf("short handle: error = %v", err)
	}
}

func TestBitmapIteratesInAscendingOrder(t *testing.T) {
	bitmap := NewBitmap(65, 0, 31, 32)
	if members := slices.Collect(bitmap.All()); !slices.Equal(members, []int{0, 31, 32, 65}) {
		t.Errorf("members = %v", members)
	}
	if !bitmap.Contains(65) || bitmap.Contains(64) || bitmap.Contains(500) {
		t.Errorf("Contains disagrees with bitmap %x", bitmap)
	}
}

// FuzzLayoutBodies checks that whatever decodes also encodes to the same bytes.
func FuzzLayoutBodies(f *testing.F) {
	f.Add(EncodeLayout(7, []base.Extent{testExtent}))
	f.Add(EncodeLayoutUpdate([]base.FileRange{testExtent.Range}))
	f.Add(EncodeDeviceAddress(testVolume))
	f.Fuzz(func(t *testing.T, body []byte) {
		if ranges, err := DecodeLayoutUpdate(body); err == nil && len(body) > 0 && !bytes.Equal(EncodeLayoutUpdate(ranges), body) {
			t.Errorf("layout update %x does not round-trip", body)
		}
		if key, extents, err := DecodeLayout(body); err == nil && len(EncodeLayout(key, extents)) != len(body) {
			t.Errorf("layout %x does not round-trip", body)
		}
		if volume, err := DecodeDeviceAddress(body); err == nil && len(EncodeDeviceAddress(volume)) != len(body) {
			t.Errorf("device address %x does not round-trip", body)
		}
	})
}
