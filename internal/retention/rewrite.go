package retention

import (
	"errors"
	"os"
)

// rewriteSuffix ends the name of the directory in which Rewrite builds a log.
const rewriteSuffix = ".rewrite"

// Rewrite replaces the contents of the log by records, whose Data may lie in it.
// It is atomic: after an error or a crash, the log has all its old records or all the new.
func (l *Log) Rewrite(records []Record) error {
	if len(records) == 0 {
		l.Release(l.end)
		return nil
	}
	var directory string
	if l.file != nil {
		directory = l.path + rewriteSuffix
		err := os.MkdirAll(directory, 0o700)
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(directory) }() // Otherwise Recover removes it.
	}
	replacement, err := Create(directory, parseFileID(l.path), len(l.data), l.Label())
	for index := 0; err == nil && index < len(records); index++ {
		err = replacement.Append(records[index])
	}
	if err == nil && l.file != nil {
		err = os.Rename(replacement.path, l.path)
	}
	if err != nil {
		return errors.Join(err, replacement.unmap())
	}
	previous := *l
	*l = replacement
	l.path = previous.path
	_ = previous.unmap() // The log has been replaced, whether or not that fails.
	return nil
}
