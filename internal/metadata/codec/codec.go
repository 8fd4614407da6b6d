// Package codec is the compact, deterministic encoding of metadata commands,
// results and snapshot rows.
//
// Integers and booleans are varints. A string or slice is its length and its
// elements; an array is its elements; a pointer is a presence flag and its
// target. A struct is its field count and its fields in declaration order, so
// a field appended to a struct reads as zero from older data. Trailing zero
// fields are omitted, so an older release reads a struct until an appended field
// is used. Reordering or removing fields changes the stored format.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// ErrMalformed reports data that is not an encoding of the expected type.
var ErrMalformed = errors.New("malformed metadata encoding")

// Append appends the encoding of *pointer to buffer.
func Append(buffer []byte, pointer any) []byte {
	return appendValue(buffer, reflect.ValueOf(pointer).Elem())
}

func appendValue(buffer []byte, value reflect.Value) []byte {
	switch value.Kind() {
	case reflect.Bool:
		return appendBool(buffer, value.Bool())
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		return binary.AppendUvarint(buffer, value.Uint())
	case reflect.Int, reflect.Int64:
		return binary.AppendVarint(buffer, value.Int())
	case reflect.String:
		return append(binary.AppendUvarint(buffer, uint64(value.Len())), value.String()...)
	case reflect.Slice:
		return appendElements(binary.AppendUvarint(buffer, uint64(value.Len())), value)
	case reflect.Array:
		return appendElements(buffer, value)
	case reflect.Pointer:
		if value.IsNil() {
			return appendBool(buffer, false)
		}
		return appendValue(appendBool(buffer, true), value.Elem())
	case reflect.Interface:
		return appendValue(buffer, value.Elem())
	case reflect.Struct:
		return appendStruct(buffer, value)
	default:
		panic(fmt.Sprintf("codec: cannot encode %s", value.Type()))
	}
}

func appendStruct(buffer []byte, value reflect.Value) []byte {
	const maxFieldCount = 127 // The highest varint of one byte.
	if value.NumField() > maxFieldCount {
		panic(fmt.Sprintf("codec: %s has more than %d fields", value.Type(), maxFieldCount))
	}
	countIndex := len(buffer)
	buffer = append(buffer, 0)
	end := len(buffer)
	for index := range value.NumField() {
		start := len(buffer)
		buffer = appendValue(buffer, value.Field(index))
		if !isZeroEncoding(buffer[start:]) {
			buffer[countIndex], end = byte(index+1), len(buffer)
		}
	}
	return buffer[:end]
}

// isZeroEncoding reports whether encoded decodes to a zero value. Unlike
// reflect.Value.IsZero, it treats an empty slice as a nil one.
func isZeroEncoding(encoded []byte) bool {
	return !slices.ContainsFunc(encoded, func(value byte) bool { return value != 0 })
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func appendElements(buffer []byte, value reflect.Value) []byte {
	for index := range value.Len() {
		buffer = appendValue(buffer, value.Index(index))
	}
	return buffer
}

// Decode overwrites *pointer with the first value in data and returns the
// remaining bytes. The value does not alias data.
func Decode(data []byte, pointer any) ([]byte, error) {
	value := reflect.ValueOf(pointer).Elem()
	value.SetZero()
	d := decoder{data: data}
	d.decodeValue(value)
	if d.failed {
		return nil, fmt.Errorf("%w: expected %s", ErrMalformed, value.Type())
	}
	return d.data, nil
}

// decoder reads zeros after its first failure, so that callers check only once.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) decodeValue(value reflect.Value) {
	const noLimit = ^uint64(0)
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(d.readUvarint(1) == 1)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32:
		value.SetUint(d.readUvarint(1<<value.Type().Bits() - 1))
	case reflect.Uint64:
		value.SetUint(d.readUvarint(noLimit))
	case reflect.Int, reflect.Int64:
		zigzag := d.readUvarint(noLimit)
		value.SetInt(int64(zigzag>>1) ^ -int64(zigzag&1))
	case reflect.String:
		length := d.readLength()
		value.SetString(string(d.data[:length]))
		d.data = d.data[length:]
	case reflect.Slice:
		length := d.readLength()
		value.Grow(length)
		value.SetLen(length)
		d.decodeElements(value)
	case reflect.Array:
		d.decodeElements(value)
	case reflect.Pointer:
		if d.readUvarint(1) == 1 {
			value.Set(reflect.New(value.Type().Elem()))
			d.decodeValue(value.Elem())
		}
	case reflect.Struct:
		for index := range int(d.readUvarint(uint64(value.NumField()))) {
			d.decodeValue(value.Field(index))
		}
	default:
		panic(fmt.Sprintf("codec: cannot decode %s", value.Type()))
	}
}

func (d *decoder) decodeElements(value reflect.Value) {
	for index := range value.Len() {
		d.decodeValue(value.Index(index))
	}
}

func (d *decoder) readUvarint(maximum uint64) uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 || value > maximum {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[size:]
	return value
}

// readLength reads an element count. Every element takes at least one byte,
// so the remaining input bounds the allocation.
func (d *decoder) readLength() int {
	length := int(d.readUvarint(uint64(len(d.data))))
	if length > len(d.data) {
		d.data, d.failed = nil, true
		return 0
	}
	return length
}
