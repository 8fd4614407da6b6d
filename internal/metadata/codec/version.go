package codec

import (
	"reflect"
	"strconv"
)

// GetRequiredVersion returns the highest tag `since:"N"` among the fields of
// value, at any depth, that are not zero. It is 0 if there is none.
func GetRequiredVersion(value any) int { return getRequiredVersion(reflect.ValueOf(value)) }

func getRequiredVersion(value reflect.Value) (version int) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		return getRequiredVersion(value.Elem())
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			version = max(version, getRequiredVersion(value.Index(index)))
		}
	case reflect.Struct:
		for description, field := range value.Fields() {
			since, _ := strconv.Atoi(description.Tag.Get("since")) // 0 without the tag.
			if since > version && !isZeroEncoding(appendValue(nil, field)) {
				version = since
			}
			version = max(version, getRequiredVersion(field))
		}
	}
	return version
}
