package metadata

import "github.com/fencefs/fencefs/internal/base"

// ioReportID identifies the last base.IOReport of a host.
type ioReportID struct{ Reporter, Sequence uint64 }

// GetIOCounters returns all I/O that hosts have reported for a file.
func (s *State) GetIOCounters(file base.FileID) base.IOCounters {
	counters, _ := s.ioCounters.Get(file)
	return counters
}

// RecordIO adds a report to the counters and the load of its files, once. It skips deleted files.
type RecordIO struct {
	Host   string
	Report base.IOReport
}

func (c RecordIO) apply(s *State) (None, error) {
	if last, _ := s.ioReports.Get(c.Host); last.Reporter == c.Report.Reporter && last.Sequence >= c.Report.Sequence {
		return None{}, nil
	}
	s.ioReports.Set(c.Host, ioReportID{c.Report.Reporter, c.Report.Sequence})
	for _, reported := range c.Report.Files {
		if file, exists := s.files.Get(reported.File); exists {
			s.ioCounters.Set(reported.File, s.GetIOCounters(reported.File).Add(reported.Counters))
			s.addLoad(file, reported.Counters)
		}
	}
	return None{}, nil
}
