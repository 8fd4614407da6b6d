package main

import (
	"cmp"
	"encoding"
	"maps"
	"net/netip"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

// schemaNames replaces the type names that are ambiguous without their package, or are no identifier.
var schemaNames = map[reflect.Type]string{
	reflect.TypeFor[config.Healing]():     "HealingSettings",
	reflect.TypeFor[config.Machine]():     "MachineSettings",
	reflect.TypeFor[config.Slot]():        "SlotSettings",
	reflect.TypeFor[config.UnitReplica](): "ReplicaSettings",
	reflect.TypeFor[base.FileRange]():     "FileRange",
}

// textExamples shows the syntax of each type that JSON has as text.
var textExamples = map[reflect.Type]string{
	reflect.TypeFor[config.Size]():     "40GiB",
	reflect.TypeFor[config.Duration](): "10m",
	reflect.TypeFor[netip.Prefix]():    "192.0.2.0/24",
	reflect.TypeFor[base.ContentID]():  "1f0c9e5d7a3b2468",
	reflect.TypeFor[base.HistoryID]():  "1f0c9e5d7a3b2468",
}

// identifierPattern matches a word that is capitalized, and so may be the name of a field.
var identifierPattern = regexp.MustCompile(`\b[A-Z]\w+`)

// schemaBuilder follows the rules of encoding/json. It panics on a type that it cannot describe.
type schemaBuilder struct {
	sources
	schemas object
}

func (b schemaBuilder) describeType(t reflect.Type) object {
	switch {
	case t == reflect.TypeFor[time.Time]():
		return object{"type": "string", "format": "date-time"}
	case t.Kind() == reflect.Pointer:
		schema := b.describeType(t.Elem())
		schema["nullable"], schema["x-go-type-skip-optional-pointer"] = true, false
		return schema
	case t.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return object{"type": "string", "example": textExamples[t]}
	case t.Kind() == reflect.Struct || len(b.constants[t.String()]) > 0:
		return b.addComponent(t)
	}
	switch t.Kind() {
	case reflect.String:
		return object{"type": "string"}
	case reflect.Bool:
		return object{"type": "boolean"}
	case reflect.Float64:
		return object{"type": "number", "format": "double"}
	case reflect.Int:
		return object{"type": "integer"}
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64: // Most generators know no unsigned format.
		return object{"type": "integer", "format": "int64", "minimum": 0, "x-go-type": t.Kind().String()}
	case reflect.Slice:
		return object{"type": "array", "items": b.describeType(t.Elem())}
	case reflect.Map:
		return object{"type": "object", "additionalProperties": b.describeType(t.Elem())}
	default:
		panic("no schema for type " + t.String())
	}
}

func (b schemaBuilder) addComponent(t reflect.Type) object {
	name := cmp.Or(schemaNames[t], t.Name())
	var schema object
	if t.Kind() == reflect.Struct {
		schema = b.describeStruct(t)
	} else {
		schema = b.describeEnumeration(t)
	}
	if comment := b.findComment(t.String(), t); comment != "" {
		schema["description"] = comment
	}
	if other, exists := b.schemas[name]; exists && !reflect.DeepEqual(other, schema) {
		panic("two types are called " + name + "; add one to schemaNames")
	}
	b.schemas[name] = schema
	return newReference("schemas", name)
}

func (b schemaBuilder) describeEnumeration(t reflect.Type) object {
	var values, names, descriptions []string
	for _, c := range b.constants[t.String()] {
		values, names, descriptions = append(values, c.value), append(names, c.name), append(descriptions, strings.TrimPrefix(c.comment, c.name+" "))
	}
	return object{"type": "string", "enum": values, "x-enum-varnames": names, "x-enum-descriptions": descriptions}
}

func (b schemaBuilder) describeStruct(t reflect.Type) object {
	properties, required := object{}, []string{}
	for _, field := range listFields(t) {
		property := object{"x-go-name": field.Name}
		comment := b.findComment(field.owner.String()+"."+field.Name, t)
		if comment != "" {
			property["description"] = comment
		}
		if schema := b.describeType(field.Type); schema["$ref"] != nil { // OpenAPI 3.0 ignores the siblings of a reference.
			property["allOf"] = []object{schema}
		} else {
			maps.Copy(property, schema)
		}
		properties[field.jsonName] = property
		isRequestFlag := field.Type.Kind() == reflect.Bool && strings.HasSuffix(t.Name(), "Request")
		if !field.isOptional && !isRequestFlag {
			required = append(required, field.jsonName)
		}
	}
	schema := object{"type": "object", "properties": properties}
	if len(required) > 0 {
		schema["required"] = required
	}
	if len(properties) == 0 {
		schema["x-go-type"] = "struct{}"
	}
	return schema
}

type jsonField struct {
	reflect.StructField
	owner      reflect.Type
	jsonName   string
	isOptional bool
}

// listFields includes the fields of embedded structs.
func listFields(t reflect.Type) (fields []jsonField) {
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Anonymous {
			fields = append(fields, listFields(field.Type)...)
		} else if name != "-" {
			fields = append(fields, jsonField{field, t, name, options != ""})
		}
	}
	return fields
}

// findComment returns the comment of a declaration without its leading name, which generators add again.
// It replaces the Go names of the fields of t by their names in JSON.
func (b schemaBuilder) findComment(qualifiedName string, t reflect.Type) string {
	comment := strings.TrimPrefix(b.comments[qualifiedName], qualifiedName[strings.LastIndex(qualifiedName, ".")+1:]+" ")
	if t.Kind() != reflect.Struct {
		return comment
	}
	return identifierPattern.ReplaceAllStringFunc(comment, func(word string) string {
		for _, field := range listFields(t) {
			if field.Name == word && word != t.Name() {
				return "`" + field.jsonName + "`"
			}
		}
		return word
	})
}
