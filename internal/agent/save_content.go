package agent

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"
)

const (
	// deviceStateSize bounds the end of a save that is searched for rtcSectionName. Device state follows all memory.
	deviceStateSize = 16 << 20
	// rtcSectionName is the length and the name of the section of an x86 guest's real-time clock.
	rtcSectionName = "\x0bmc146818rtc"
	rtcVersion     = 3
	// rtcModeMask selects the SET, binary and 24-hour bits of CMOS register B. A running clock in BCD has rtcDefaultMode.
	rtcRegisterB, rtcModeMask, rtcDefaultMode = 0x0b, 0x86, 0x02
	// minWallClockYear excludes the monotonic clocks of '-rtc clock=vm' and 'clock=rt'.
	minWallClockYear = 2020
)

// rtcSection follows rtcSectionName (vmstate_rtc in QEMU's hw/rtc/mc146818rtc.c). QEMU sets the date
// in CMOS as it saves, to BaseSeconds + OffsetNanoseconds + the host's time since UpdateNanoseconds.
type rtcSection struct {
	InstanceID, Version uint32
	CMOS                [128]byte
	_                   [77]byte

	BaseSeconds, UpdateNanoseconds, OffsetNanoseconds int64
}

// SaveTimes has the fields of client.OpenOptions that date a save.
type SaveTimes struct {
	SaveTime      time.Time `json:"save_time,omitzero"`
	SaveClockTime time.Time `json:"save_clock_time,omitzero"`
}

// getBestTime prefers the clock in the save, which a copy does not change.
func (s SaveTimes) getBestTime() time.Time {
	if s.SaveClockTime.IsZero() {
		return s.SaveTime
	}
	return s.SaveClockTime
}

// getLatestTime returns the closer of the two upper bounds.
func (s SaveTimes) getLatestTime() time.Time {
	return slices.MinFunc([]time.Time{s.SaveTime, s.getBestTime()}, time.Time.Compare)
}

// Compare orders saves from the oldest.
func (s SaveTimes) Compare(other SaveTimes) int { return s.getBestTime().Compare(other.getBestTime()) }

// ReadSaveTimes dates the save at path, which has info.
func ReadSaveTimes(path string, info fs.FileInfo) SaveTimes {
	times := SaveTimes{SaveTime: info.ModTime()}
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return times
	}
	defer func() { _ = file.Close() }()
	state := make([]byte, min(info.Size(), deviceStateSize))
	byteCount, _ := file.ReadAt(state, info.Size()-int64(len(state)))
	if clockTime, isKnown := decodeSaveTime(state[:byteCount]); isKnown {
		times.SaveClockTime = clockTime
	}
	return times
}

// ReadClockTime returns the SaveClockTime of a save that cannot be read from its end, or zero.
func ReadClockTime(save io.Reader) time.Time {
	state := make([]byte, 2*deviceStateSize)
	for {
		byteCount, err := io.ReadFull(save, state[deviceStateSize:])
		if err == nil {
			copy(state, state[deviceStateSize:])
			continue
		}
		if clockTime, isKnown := decodeSaveTime(state[:deviceStateSize+byteCount]); isKnown {
			return clockTime
		}
		return time.Time{}
	}
}

// decodeSaveTime returns a time of the saving host's clock that follows the save by at most a second.
func decodeSaveTime(state []byte) (saveTime time.Time, isKnown bool) {
	index := bytes.LastIndex(state, []byte(rtcSectionName))
	if index < 0 {
		return time.Time{}, false
	}
	var rtc rtcSection
	_, err := binary.Decode(state[index+len(rtcSectionName):], binary.BigEndian, &rtc)
	if err != nil || rtc.Version != rtcVersion || rtc.CMOS[rtcRegisterB]&rtcModeMask != rtcDefaultMode {
		return time.Time{}, false
	}
	const century, year, month, day, hour, minute, second = 0x32, 9, 8, 7, 4, 2, 0
	cmos := rtc.CMOS
	guestTime, err := time.Parse("20060102150405", fmt.Sprintf("%x", []byte{cmos[century], cmos[year], cmos[month], cmos[day], cmos[hour], cmos[minute], cmos[second]}))
	updateTime, elapsed := time.Unix(0, rtc.UpdateNanoseconds), guestTime.Add(time.Second).Sub(time.Unix(rtc.BaseSeconds, rtc.OffsetNanoseconds))
	return updateTime.Add(elapsed), err == nil && elapsed > 0 && updateTime.Year() >= minWallClockYear
}
