package metadata

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/space"
)

const (
	agedImageSize = 80 << 30
	// dailyAllocationCount is one of 4,000 images' share of 10,000 allocations a minute.
	dailyAllocationCount = 3600
	maxAgedExtentCount   = 15000
)

// agingPool is a pool that is 95% full of half-allocated images, whose guests trim 1 to 64 MiB at any block.
type agingPool struct {
	*fixture
	random *rand.Rand
	images []base.FileID
	guests []Requester
	// splitCount counts the allocations of a whole 4 MiB that got several extents.
	allocationCount, splitCount int
}

func newAgingPool(t testReporter, unitCount, imageCount int) *agingPool {
	p := &agingPool{fixture: newFixture(t, 0), random: rand.New(rand.NewPCG(1, 0))}
	for range unitCount {
		p.addUnit(uint64(imageCount) * agedImageSize / 2 * 100 / 95 / uint64(unitCount))
	}
	p.zeroDirtySpace()
	client := p.connectNative("host0")
	for index := range imageCount {
		image := mustApply(p.fixture, CreateImage{Directory: RootID, Name: fmt.Sprint("vm", index), Size: agedImageSize}).ID
		p.images, p.guests = append(p.images, image), append(p.guests, p.attachImage(client, image, "guest"))
	}
	return p
}

func (p *agingPool) runDays(dayCount int) {
	endCount := p.allocationCount + dayCount*dailyAllocationCount*len(p.images)
	for trimCount := 0; p.allocationCount < endCount; {
		index, block := p.random.IntN(len(p.images)), p.random.IntN(agedImageSize/base.BlockSize)
		image, guest := p.images[index], p.guests[index]
		if p.GetAllocatedBytes(image) < agedImageSize/2 {
			p.writeBlock(guest, image, block)
			continue
		}
		blockCount := int((1 << 20 / base.BlockSize) * math.Pow(64, p.random.Float64()))
		mustApply(p.fixture, Deallocate{guest, image, p.FindFreeableRange(image, newBlockRange(block, block+blockCount))})
		if trimCount++; trimCount%16 == 0 {
			p.zeroDirtySpace()
		}
	}
}

func (p *agingPool) writeBlock(guest Requester, image base.FileID, block int) {
	command := newMediatedWrite(guest, image, block, block+1)
	if p.isCommitted(image, command.Range) {
		return
	}
	slot := alignOutward(command.Range, DefaultExtentSize)
	wasEmpty := p.MapExtents(p.mustGetFile(image), slot, 1)[0].Range == slot
	_, err := tryApply(p.fixture, command)
	if IsTemporary(err) {
		p.zeroDirtySpace()
		mustApply(p.fixture, command)
	}
	p.allocationCount++
	if wasEmpty && len(p.MapExtents(p.mustGetFile(image), slot, 0)) > 1 {
		p.splitCount++
	}
}

func (p *agingPool) getExtentsPerImage() int {
	return p.GetStatistics().ExtentCount / len(p.images)
}

func TestTrimsDoNotFragmentAFullPool(t *testing.T) {
	t.Parallel()
	p := newAgingPool(t, 2, 3)
	p.runDays(20)
	if count := p.getExtentsPerImage(); count > maxAgedExtentCount {
		t.Errorf("an image has %d extents, expected at most %d", count, maxAgedExtentCount)
	}
	// Free runs that no whole extent fits must not outnumber the cuts, or they would grow with age.
	remainderCount := 0
	for _, unit := range p.ListUnits() {
		for run := range p.free.Zeroed.Scan(unit.ID, space.WholeUnit()) {
			if run.Start%DefaultExtentSize != 0 {
				remainderCount++
			}
		}
	}
	if maxCount := len(p.images) * MaxUnalignedExtentsPerImage; remainderCount > maxCount {
		t.Errorf("%d free runs are unaligned, expected at most %d", remainderCount, maxCount)
	}
	requireEqual(p.fixture, "allocations in several extents", p.splitCount, 0)
}

// BenchmarkAging simulates one year.
func BenchmarkAging(b *testing.B) {
	for b.Loop() {
		p := newAgingPool(b, 2, 4)
		for _, dayCount := range []int{30, 60, 275} {
			p.runDays(dayCount)
			b.Logf("%d allocations, %d in several extents; %d extents per image; %d free runs",
				p.allocationCount, p.splitCount, p.getExtentsPerImage(), p.free.Zeroed.CountRuns())
		}
		b.ReportMetric(float64(p.getExtentsPerImage()), "extents/image")
	}
}

func TestLargeImagesGetDifferentHomeUnits(t *testing.T) {
	f := newFixture(t, 2)
	large := mustApply(f, CreateImage{Directory: RootID, Name: "large", Size: 2 << 40})
	for index := range 8 {
		small := mustApply(f, CreateImage{Directory: RootID, Name: fmt.Sprint("vm", index), Size: agedImageSize})
		requireEqual(f, "shares the large image's unit", small.HomeUnit == large.HomeUnit, false)
	}
}

func TestHeadroomOfAUnitIsAllocatedLast(t *testing.T) {
	const slotCount = 2 * headroomDivisor
	f := newFixture(t, 0)
	f.addUnit(slotCount * DefaultExtentSize)
	f.addUnit(slotCount * DefaultExtentSize)
	f.zeroDirtySpace()
	image := f.createImage("vm1")
	writer, home := f.attachImage(f.connectNative("host0"), image, "guest"), f.mustGetFile(image).HomeUnit
	for slot := range 2 * slotCount {
		extents := mustApply(f, newMediatedWrite(writer, image, slot*blocksPerExtent, slot*blocksPerExtent+1))
		isHeadroom := slot >= 2*slotCount-4
		requireEqual(f, fmt.Sprint("slot ", slot, " is at home"), extents[0].Unit == home, slot < slotCount-2 || isHeadroom && slot < 2*slotCount-2)
	}
}

func TestRelocationUsesTheHeadroomOfItsDestination(t *testing.T) {
	const slotCount = 2 * headroomDivisor
	f := newFixture(t, 0)
	f.addUnit(4 * slotCount * DefaultExtentSize)
	f.zeroDirtySpace()
	image := f.createImage("vm1")
	writer := f.attachImage(f.connectNative("host0"), image, "guest")
	mustApply(f, newMediatedWrite(writer, image, 0, (slotCount-2)*blocksPerExtent))
	mustApply(f, newMediatedWrite(writer, image, slotCount*blocksPerExtent, (slotCount+1)*blocksPerExtent))
	destination := f.addUnit(slotCount * DefaultExtentSize)
	f.zeroDirtySpace()
	relocation := mustApply(f, BeginRelocation{File: image, Destination: destination, MaxBytes: slotCount * DefaultExtentSize})
	requireEqual(f, "allocated bytes of the destination", f.GetUnitSpace(destination).Allocated, (slotCount-1)*DefaultExtentSize)
	requireEqual(f, "has moves", len(relocation.Moves) > 0, true)
}
