package base

// IOCounters counts the answered requests of an image, and their bytes. A zeroing counts as a discard.
type IOCounters struct {
	ReadCount    uint64 `json:"read_requests"`
	ReadBytes    uint64 `json:"read_bytes"`
	WriteCount   uint64 `json:"write_requests"`
	WriteBytes   uint64 `json:"write_bytes"`
	DiscardCount uint64 `json:"discard_requests"`
	DiscardBytes uint64 `json:"discard_bytes"`
	FlushCount   uint64 `json:"flush_requests"`
}

// Add returns c + other.
func (c IOCounters) Add(other IOCounters) IOCounters {
	return c.combine(other, func(a, b uint64) uint64 { return a + b })
}

// Subtract returns c - other.
func (c IOCounters) Subtract(other IOCounters) IOCounters {
	return c.combine(other, func(a, b uint64) uint64 { return a - b })
}

func (c IOCounters) combine(other IOCounters, operate func(a, b uint64) uint64) IOCounters {
	return IOCounters{
		operate(c.ReadCount, other.ReadCount), operate(c.ReadBytes, other.ReadBytes),
		operate(c.WriteCount, other.WriteCount), operate(c.WriteBytes, other.WriteBytes),
		operate(c.DiscardCount, other.DiscardCount), operate(c.DiscardBytes, other.DiscardBytes),
		operate(c.FlushCount, other.FlushCount),
	}
}

// IOReport has a host's I/O since its previous report. A host repeats a report unchanged until it succeeds.
type IOReport struct {
	// Reporter is drawn at random by each process. Sequence rises with each of its reports.
	Reporter, Sequence uint64
	Files              []FileIO
}

// FileIO is one file's part of an IOReport.
type FileIO struct {
	File     FileID
	Counters IOCounters
}

// MaxReportedFileCount bounds IOReport.Files.
const MaxReportedFileCount = 256
