package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// table is one table of a TOML document.
type table struct {
	// keys are those of the document, and validKeys those of the struct that it is decoded into. Both are sorted.
	keys, validKeys []string
}

// listTables returns each table in value, which is decoded into valueType.
func listTables(valueType reflect.Type, value any) (tables []table) {
	for valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	if elements, isArray := value.([]any); isArray {
		for _, element := range elements {
			tables = append(tables, listTables(valueType, element)...)
		}
	}
	entries, isTable := value.(map[string]any)
	if !isTable || valueType.Kind() != reflect.Struct {
		return tables
	}
	fieldTypes := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(valueType) {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != "" && name != "-" {
			fieldTypes[name] = field.Type
		}
	}
	tables = []table{{slices.Sorted(maps.Keys(entries)), slices.Sorted(maps.Keys(fieldTypes))}}
	for _, key := range tables[0].keys {
		if fieldType, found := fieldTypes[strings.ToLower(key)]; found {
			tables = append(tables, listTables(fieldType, entries[key])...)
		}
	}
	return tables
}

// describeUnknownKey lists the valid keys of a table that has an unknown element of path.
// It searches the document, because the decoder omits the keys of inline tables from path.
func describeUnknownKey(fileType reflect.Type, document map[string]any, path toml.Key) string {
	for _, table := range listTables(fileType, document) {
		for _, key := range table.keys {
			if slices.Contains(path, key) && !slices.Contains(table.validKeys, strings.ToLower(key)) {
				return fmt.Sprintf("unknown key %q; use one of %s", key, strings.Join(table.validKeys, ", "))
			}
		}
	}
	return fmt.Sprintf("unknown key %q; remove it", strings.Join(path, "."))
}

// checkKeySpellings refuses keys of one table that differ only in case. The decoder stores both in one field, and so drops one.
func checkKeySpellings(fileType reflect.Type, document map[string]any) error {
	for _, table := range listTables(fileType, document) {
		spellings := map[string]string{}
		for _, key := range table.keys {
			lowercase := strings.ToLower(key)
			if other, found := spellings[lowercase]; found {
				return fmt.Errorf("the keys %q and %q differ only in case; write each as %q", other, key, lowercase)
			}
			spellings[lowercase] = key
		}
	}
	return nil
}
