package base

import (
	"fmt"
	"iter"
)

// Limit bounds one rate of an image, in requests or bytes per second. A Rate of 0 is no limit.
type Limit struct {
	Rate uint64
	// BurstRate, unless it is 0, is allowed for BurstSeconds (0: one) once the image has stayed below Rate for long enough.
	BurstRate, BurstSeconds uint64
}

// Limits bound the requests of each user of an image. The zero value has no limit.
type Limits struct {
	TotalIOPS, ReadIOPS, WriteIOPS    Limit
	TotalBytes, ReadBytes, WriteBytes Limit
}

// LimitSetting is one field of Limits, under its name in libvirt's <iotune>.
type LimitSetting struct {
	Name  string
	Value uint64
}

const (
	// MinByteRate catches a missing size suffix, with which each request would wait for minutes.
	MinByteRate     = 64 << 10
	maxLimitRate    = 1_000_000_000_000_000
	maxBurstSeconds = 24 * 60 * 60
)

type namedLimit struct {
	*Limit
	name    string
	minRate uint64
}

func (l *Limits) listLimits() []namedLimit {
	return []namedLimit{
		{&l.TotalIOPS, "total_iops_sec", 1}, {&l.ReadIOPS, "read_iops_sec", 1}, {&l.WriteIOPS, "write_iops_sec", 1},
		{&l.TotalBytes, "total_bytes_sec", MinByteRate}, {&l.ReadBytes, "read_bytes_sec", MinByteRate}, {&l.WriteBytes, "write_bytes_sec", MinByteRate},
	}
}

// ScanFields iterates over the name and the address of every setting.
func (l *Limits) ScanFields() iter.Seq2[string, *uint64] {
	return func(yield func(string, *uint64) bool) {
		for _, limit := range l.listLimits() {
			if !yield(limit.name, &limit.Rate) || !yield(limit.name+"_max", &limit.BurstRate) || !yield(limit.name+"_max_length", &limit.BurstSeconds) {
				return
			}
		}
	}
}

// ListSettings returns the settings that are not 0. Applied to the zero value, they give l.
func (l Limits) ListSettings() (settings []LimitSetting) {
	for name, field := range l.ScanFields() {
		if *field != 0 {
			settings = append(settings, LimitSetting{name, *field})
		}
	}
	return settings
}

// ApplySettings returns l with settings. The removal of a rate also removes its burst, and that of a burst its length.
func (l Limits) ApplySettings(settings []LimitSetting) (Limits, error) {
	values := map[string]uint64{}
	for _, setting := range settings {
		values[setting.Name] = setting.Value
	}
	isRemoved := func(name string) bool {
		value, isSet := values[name]
		return isSet && value == 0
	}
	for _, limit := range l.listLimits() {
		if isRemoved(limit.name) || isRemoved(limit.name+"_max") {
			limit.BurstRate, limit.BurstSeconds = 0, 0
		}
	}
	for name, field := range l.ScanFields() {
		if value, isSet := values[name]; isSet {
			*field = value
			delete(values, name)
		}
	}
	for _, setting := range settings {
		if _, isUnknown := values[setting.Name]; isUnknown {
			return l, fmt.Errorf("%q is not the name of a limit", setting.Name)
		}
	}
	for _, limit := range l.listLimits() {
		if err := limit.validate(); err != nil {
			return l, err
		}
	}
	return l, nil
}

func (l namedLimit) validate() error {
	switch {
	case l.Rate != 0 && (l.Rate < l.minRate || l.Rate > maxLimitRate):
		return fmt.Errorf("%s is %d, expected 0 or %d to %d", l.name, l.Rate, l.minRate, uint64(maxLimitRate))
	case l.BurstRate != 0 && l.Rate == 0:
		return fmt.Errorf("%s_max needs %[1]s", l.name)
	case l.BurstRate != 0 && (l.BurstRate < l.Rate || l.BurstRate > maxLimitRate):
		return fmt.Errorf("%s_max is %d, expected 0 or %[1]s (%[3]d) to %d", l.name, l.BurstRate, l.Rate, uint64(maxLimitRate))
	case l.BurstSeconds != 0 && l.BurstRate == 0:
		return fmt.Errorf("%s_max_length needs %[1]s_max", l.name)
	case l.BurstSeconds > maxBurstSeconds:
		return fmt.Errorf("%s_max_length is %d, expected at most %d", l.name, l.BurstSeconds, maxBurstSeconds)
	default:
		return nil
	}
}
