package codec

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"
)

type record struct {
	Count    uint32
	Time     int64
	Name     string
	Flag     bool
	Optional *uint64
	Verifier [4]byte
	Children []struct{ Names []string }
}

func TestValueRoundTripsAndTruncationIsRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original, decoded := rapid.Make[record]().Draw(t, "original"), rapid.Make[record]().Draw(t, "overwritten")
		encoded := Append(nil, &original)
		if rest, err := Decode(encoded, &decoded); err != nil || len(rest) != 0 || !cmp.Equal(decoded, original, cmpopts.EquateEmpty()) {
			t.Fatalf("decoded %+v with %d bytes left and error %v, expected %+v", decoded, len(rest), err, original)
		}
		length := rapid.IntRange(0, len(encoded)-1).Draw(t, "length")
		if _, err := Decode(encoded[:length], &decoded); !errors.Is(err, ErrMalformed) {
			t.Fatalf("decoding %d of %d bytes returned %v, expected ErrMalformed", length, len(encoded), err)
		}
	})
}

func TestAppendedFieldsReadAsZeroAndUnknownOnesAreRefused(t *testing.T) {
	older, newer := struct{ Count uint32 }{7}, record{Name: "overwritten"}
	if _, err := Decode(Append(nil, &older), &newer); err != nil || !cmp.Equal(newer, record{Count: 7}) {
		t.Errorf("decoded %+v with error %v, expected only Count 7", newer, err)
	}
	newer.Children = []struct{ Names []string }{}
	if _, err := Decode(Append(nil, &newer), &older); err != nil || older.Count != 7 {
		t.Errorf("decoded %+v with error %v, expected the unused fields to be omitted", older, err)
	}
	newer.Flag = true
	if _, err := Decode(Append(nil, &newer), &older); !errors.Is(err, ErrMalformed) {
		t.Errorf("decoding unknown fields returned %v, expected ErrMalformed", err)
	}
}

func TestRequiredVersionIsThatOfTheNewestFieldInUse(t *testing.T) {
	type child struct {
		Count uint32
		Names []string `since:"3"`
	}
	type parent struct {
		Children []child
		Flag     bool `since:"2"`
	}
	for expected, value := range map[int]parent{
		0: {Children: []child{{Count: 1, Names: []string{}}}},
		2: {Flag: true},
		3: {Flag: true, Children: []child{{}, {Names: []string{""}}}},
	} {
		if version := GetRequiredVersion(value); version != expected {
			t.Errorf("%+v requires version %d, expected %d", value, version, expected)
		}
	}
}
