package workload

import (
	"bytes"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

//go:embed presets/*.json
var presets embed.FS

// ListPresets returns the names of the built-in workloads.
func ListPresets() (names []string) {
	entries, _ := presets.ReadDir("presets") // The directory is embedded.
	for _, entry := range entries {
		names = append(names, strings.TrimSuffix(entry.Name(), ".json"))
	}
	return names
}

// Load reads the workload file at source or, if there is none, the preset of
// that name. It then applies overrides of the form FIELD=JSON, and validates the result.
func Load(source string, overrides ...string) (*Workload, error) {
	data, err := os.ReadFile(source)
	if errors.Is(err, fs.ErrNotExist) {
		if data, err = presets.ReadFile("presets/" + strings.TrimSuffix(source, ".json") + ".json"); err != nil {
			return nil, fmt.Errorf("workload %q is neither a file nor one of the presets %s", source, strings.Join(ListPresets(), ", "))
		}
	}
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	if err != nil {
		return nil, err
	}
	workload := New()
	if err := workload.decodeFields(data); err != nil {
		return nil, fmt.Errorf("workload %s: %w", source, explainDecodeError(data, err))
	}
	for _, override := range overrides {
		if err := workload.applyOverride(override); err != nil {
			return nil, fmt.Errorf("override %q: %w", override, err)
		}
	}
	if err := workload.Validate(); err != nil {
		return nil, fmt.Errorf("workload %s: %w", source, err)
	}
	return workload, nil
}

func (w *Workload) applyOverride(override string) error {
	field, value, ok := strings.Cut(override, "=")
	if !ok {
		return errors.New("expected FIELD=VALUE")
	}
	if !json.Valid([]byte(value)) {
		value = strconv.Quote(value)
	}
	return w.decodeFields(fmt.Appendf(nil, "{%q: %s}", field, value))
}

// decodeFields sets the fields that the JSON object in data names.
func (w *Workload) decodeFields(data []byte) error {
	if err := decodeStrictly(data, w); err != nil {
		return err
	}
	return checkIgnoredValues(json.NewDecoder(bytes.NewReader(data)), "")
}

// checkIgnoredValues reads the value at path from decoder, and refuses what encoding/json
// ignores without an error: a null, and the earlier values of a repeated field.
func checkIgnoredValues(decoder *json.Decoder, path string) error {
	token, err := decoder.Token()
	switch {
	case err != nil:
		return err
	case token == nil && path == "":
		return errors.New("the file has null, expected a JSON object")
	case token == nil:
		return fmt.Errorf("%s is null; give it a value, or omit it", path)
	case token != json.Delim('{') && token != json.Delim('['):
		return nil
	}
	seenPaths := map[string]bool{}
	for index := 0; decoder.More(); index++ {
		childPath := fmt.Sprintf("%s[%d]", path, index)
		if token == json.Delim('{') {
			key, err := decoder.Token()
			if err != nil {
				return err
			}
			childPath = strings.TrimPrefix(path+"."+strings.ToLower(fmt.Sprint(key)), ".") // encoding/json ignores the case of a key.
		}
		if seenPaths[childPath] {
			return fmt.Errorf("%s is set twice", childPath)
		}
		seenPaths[childPath] = true
		if err := checkIgnoredValues(decoder, childPath); err != nil {
			return err
		}
	}
	_, err = decoder.Token() // The closing delimiter.
	return err
}

func decodeStrictly(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected data at offset %d", decoder.InputOffset())
	}
	return nil
}

// explainDecodeError adds what encoding/json omits from its errors about data.
func explainDecodeError(data []byte, err error) error {
	if invalid, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:min(int(invalid.Offset), len(data))], []byte("\n")), err)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("the file is empty, expected a JSON object")
	}
	return err
}
