package metadata

import "testing"

func (f *fixture) requireConversion(mode ConversionMode, isDraining bool) {
	unit, _ := f.GetUnit(1)
	requireEqual(f, "conversion", unit.Conversion, mode)
	requireEqual(f, "draining", unit.Draining, isDraining)
}

func TestConversionDrainsOnlyToAsManyCopiesAndEndsOnlyItsOwnDrain(t *testing.T) {
	f := newFixture(t, 1)
	client, file := f.connectNative("host0"), f.createSharedFile("file")
	mustApply(f, newWriteLayout(newRequester(client), file, 0, 3))
	drained, inPlace, end := ConvertUnit{1, ConversionDrained}, ConvertUnit{1, ConversionInPlace}, ConvertUnit{Unit: 1}
	requireError(f, drained, ErrNoSpace)
	requireError(f, inPlace, ErrInvalid)

	other := f.addUnit(testUnitSize)
	mustApply(f, AddReplica{Unit: 1, Replica: Replica{Name: "mirror1"}})
	requireError(f, drained, ErrNoSpace)
	mustApply(f, inPlace)
	mustApply(f, AddReplica{Unit: other, Replica: Replica{Name: "mirror2"}})
	mustApply(f, drained)
	f.requireConversion(ConversionInPlace, false)
	mustApply(f, end)

	mustApply(f, drained)
	f.requireConversion(ConversionDrained, true)
	mustApply(f, end)
	f.requireConversion(ConversionNone, false)

	mustApply(f, drained)
	mustApply(f, DrainUnit{Unit: 1, Draining: true})
	mustApply(f, end)
	f.requireConversion(ConversionNone, true)
	requireError(f, drained, ErrInvalid)
}
