// Package config defines the TOML configuration files and loads them strictly.
// Every error is one line that names the file, the cause and the fix.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fencefs/fencefs/internal/atomicfile"
)

// File is the root table of a configuration file.
type File interface {
	// Validate reports invalid values to validator and makes paths absolute.
	Validate(validator *Validator)
}

// Load decodes the file at path over the defaults in file, and validates it.
// Relative paths in the file are resolved against its directory.
func Load(path string, file File) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := decodeTOML(data, file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if err := Validate(file, directory); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Save writes file to path. Configuration files hold no secrets, only their paths.
func Save(path string, file File) error {
	data, err := toml.Marshal(file)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, data, 0o644)
}

func decodeTOML(data []byte, file File) error {
	newDecoder := func() *toml.Decoder {
		return toml.NewDecoder(transform.NewReader(bytes.NewReader(data), unicode.BOMOverride(transform.Nop)))
	}
	var document map[string]any
	err := newDecoder().Decode(&document)
	if err == nil {
		err = newDecoder().DisallowUnknownFields().Decode(file)
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: %s", line, describeUnknownKey(reflect.TypeOf(file), document, unknown.Errors[0].Key()))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		return fmt.Errorf("line %d, column %d: %s", line, column, describeDecodeError(invalid))
	}
	if err != nil {
		return err
	}
	return checkKeySpellings(reflect.TypeOf(file), document)
}

func describeDecodeError(err *toml.DecodeError) string {
	message := strings.TrimPrefix(err.Error(), "toml: ")
	if strings.Contains(message, "; ") { // Size and Duration errors state their own fix.
		return message
	}
	if strings.ContainsFunc(message, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return "unexpected non-ASCII character; replace non-breaking spaces and typographic quotes with plain ones"
	}
	return message + `; write key = value, with quotes around strings, sizes and durations only, as in size = "40GiB"`
}
