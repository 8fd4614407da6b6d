package metadata

import (
	"math/bits"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// The long-term load of a file is the sum of its reported requests, which is halved at the end of each loadHalfLife
// since the epoch. All sums are halved at the same instant, so they can be added and compared without a periodic command.

const (
	// loadHalfLife is a whole day, so that the time of day hardly changes which files are the busiest.
	loadHalfLife = 24 * time.Hour
	// loadPeriodCount periods without a report end the load of a file.
	loadPeriodCount = 4
	// loadRequestSize transferred bytes count as one more request.
	loadRequestSize = 32 << 10
	// maxLoadSum keeps the sums of all files from overflowing, whatever a host reports.
	maxLoadSum = 1 << 40
	// minLoadWindow is the interval of the agents' reports.
	minLoadWindow = 10 * time.Second
	// NegligibleLoad is a difference between two units, in requests per second, that affects no placement.
	NegligibleLoad = 50
)

// fileLoad is a row of State.fileLoads.
type fileLoad struct {
	Unit   base.UnitID // The home, or 0 for a striped file.
	Period int64       // That of the latest report.
	Sum    int64
}

func getLoadPeriod(now Timestamp) int64 { return int64(now) / int64(loadHalfLife) }

func encodeUnitPeriod(unit base.UnitID, period int64) int64 { return period<<32 | int64(unit) }

func (l fileLoad) getSum(period int64) int64 {
	if period-l.Period >= loadPeriodCount {
		return 0
	}
	return l.Sum >> max(period-l.Period, 0)
}

// observeLoad also adds each sum to unit 0, which stands for all units.
func (t *tallies) observeLoad(_ base.FileID, load fileLoad, sign int64) {
	if load.Unit != 0 {
		t.unitLoads.Add(encodeUnitPeriod(load.Unit, load.Period), sign*load.Sum)
		t.unitLoads.Add(encodeUnitPeriod(0, load.Period), sign*load.Sum)
	}
}

func (s *State) addLoad(file File, counters base.IOCounters) {
	if s.last.FirstReportTime == 0 || s.last.FirstReportTime > s.now {
		s.last.FirstReportTime = s.now
	}
	previous, _ := s.fileLoads.Get(file.ID)
	load := fileLoad{Period: getLoadPeriod(s.now)}
	load.Sum = previous.getSum(load.Period)
	for _, count := range [...]uint64{
		counters.ReadCount, counters.WriteCount, counters.DiscardCount, counters.FlushCount, counters.ReadBytes / loadRequestSize, counters.WriteBytes / loadRequestSize,
	} {
		load.Sum = min(load.Sum+int64(min(count, maxLoadSum)), maxLoadSum)
	}
	s.storeLoad(file, load)
}

func (s *State) storeLoad(file File, load fileLoad) {
	if load.Unit = file.HomeUnit; file.Placement.Striped {
		load.Unit = 0
	}
	s.fileLoads.Set(file.ID, load)
}

// getLoadWindow returns the seconds since the first report, each weighted like the requests in it.
func (s *State) getLoadWindow(now Timestamp) int64 {
	var window Timestamp
	for age := range int64(loadPeriodCount + 2) { // Earlier periods have under 4% of the weight.
		start := Timestamp((getLoadPeriod(now) - age) * int64(loadHalfLife))
		window += max(min(start+Timestamp(loadHalfLife), now)-max(start, s.last.FirstReportTime), 0) >> age
	}
	return int64((time.Duration(window) + minLoadWindow) / time.Second)
}

// GetFileLoad returns the long-term mean of a file's requests per second.
func (s *State) GetFileLoad(id base.FileID, now Timestamp) float64 {
	load, _ := s.fileLoads.Get(id)
	return float64(load.getSum(getLoadPeriod(now))) / float64(s.getLoadWindow(now))
}

// getUnitLoad returns the requests per second of the unstriped files whose home is unit, or with unit 0 of all those.
func (s *State) getUnitLoad(unit base.UnitID) uint64 {
	var sum int64
	for age := range int64(loadPeriodCount) {
		sum += s.tallies.unitLoads.Get(encodeUnitPeriod(unit, getLoadPeriod(s.now)-age)) >> age
	}
	return uint64(sum / s.getLoadWindow(s.now))
}

// discountByLoad reduces the placement score of a unit in proportion to its load above 1.1 times the mean. An idle unit
// gets no bonus: the load of new images shows only after hours, so it would get all of them meanwhile.
func (s *State) discountByLoad(unit base.UnitID, score uint64) uint64 {
	if s.fileLoads.Len() == 0 {
		return score
	}
	meanLoad := s.getUnitLoad(0) / uint64(max(s.units.Len(), 1))
	if limit, load := meanLoad+max(meanLoad/10, NegligibleLoad), s.getUnitLoad(unit); load > limit {
		high, low := bits.Mul64(score, limit)
		score, _ = bits.Div64(high, low, load)
	}
	return score
}
