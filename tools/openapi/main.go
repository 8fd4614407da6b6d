// Command openapi writes api/openapi.yaml from the endpoints, types and comments of package admin.
package main

import (
	"bytes"
	_ "embed"
	"log"
	"net/http"
	"os"
	"reflect"
	"strconv"

	"go.yaml.in/yaml/v3"

	"github.com/fencefs/fencefs/internal/admin"
)

// preamble has the parts of the specification that no Go declaration has.
//
//go:embed preamble.yaml
var preamble string

type object = map[string]any

var repeatDescriptions = map[admin.RepeatRule]string{
	admin.ReadOnly:   "It changes nothing.",
	admin.Idempotent: "It can be repeated safely.",
	admin.Keyed:      "A repeat with the same idempotency key succeeds without a second effect.",
	admin.Refused:    "Once it has taken effect, a repeat fails and changes nothing.",
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: openapi REPOSITORY_DIRECTORY OUTPUT_FILE")
	}
	specification, err := generateSpecification(os.Args[1])
	if err == nil {
		err = os.WriteFile(os.Args[2], specification, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func generateSpecification(rootDirectory string) ([]byte, error) {
	sources, err := parseSources(rootDirectory, "admin", "base", "config")
	if err != nil {
		return nil, err
	}
	builder := schemaBuilder{sources: sources, schemas: object{}}
	paths := object{}
	for path, operation := range admin.Operations {
		paths[path] = object{"post": builder.describeOperation(operation)}
	}
	builder.describeType(reflect.TypeFor[admin.Error]())

	output := bytes.NewBufferString(preamble)
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	components := object{
		"schemas": builder.schemas,
		"responses": object{"Error": object{
			"description": "A redirect to the leader (307), or a failure.",
			"content":     object{"application/json": object{"schema": newReference("schemas", "Error")}},
		}},
		"parameters": object{"IdempotencyKey": object{
			"name": admin.KeyHeader, "in": "header", "schema": object{"type": "string", "maxLength": admin.MaxKeyLength},
			"description": "A string that is unique to this request and its repeats, such as a UUID.",
		}},
	}
	err = encoder.Encode(struct{ Paths, Components object }{paths, components})
	return output.Bytes(), err
}

func (b schemaBuilder) describeOperation(operation admin.Operation) object {
	name := b.namesByPath[operation.Path]
	content := object{"application/octet-stream": object{"schema": object{"type": "string", "format": "binary"}}}
	if operation.ResponseType != reflect.TypeFor[admin.Stream]() {
		content = object{"application/json": object{"schema": b.describeType(operation.ResponseType)}}
	}
	description := object{
		"operationId": name,
		"description": name + " " + b.findComment("admin."+name, operation.RequestType) + " " + repeatDescriptions[operation.Repeat],
		"x-repeat":    operation.Repeat,
		"requestBody": object{"content": object{"application/json": object{"schema": b.describeType(operation.RequestType)}}},
		"responses": object{
			strconv.Itoa(http.StatusOK): object{"description": "Success.", "content": content},
			"default":                   newReference("responses", "Error"),
		},
	}
	if operation.Repeat == admin.Keyed {
		description["parameters"] = []object{newReference("parameters", "IdempotencyKey")}
	}
	return description
}

func newReference(section, name string) object {
	return object{"$ref": "#/components/" + section + "/" + name}
}
