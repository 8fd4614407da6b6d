// Package qemuargs interprets the arguments of QEMU.
package qemuargs

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// optionPattern matches one KEY=VALUE or KEY of a QEMU argument, in which a doubled comma is a literal one.
var optionPattern = regexp.MustCompile(`([\w.-]+)(=(?:[^,]|,,)*)?`)

// trueValues are the spellings that QEMU's qapi_bool_parse accepts.
var trueValues = []string{"on", "yes", "true", "y"}

// blockOptions is a -blockdev, -drive or -device argument. The keys of a nested node have a prefix, such as "backing.file.".
type blockOptions struct {
	keys   []string // In order.
	values map[string]string
	isJSON bool
}

func parseOptions(argument string) blockOptions {
	options := blockOptions{values: map[string]string{}}
	var object map[string]any
	if options.isJSON = json.Unmarshal([]byte(argument), &object) == nil; options.isJSON {
		options.addObject("", object)
		return options
	}
	for _, match := range optionPattern.FindAllStringSubmatch(argument, -1) {
		options.keys = append(options.keys, match[1])
		options.values[match[1]] = strings.ReplaceAll(cmp.Or(match[2], "=on")[1:], ",,", ",")
	}
	return options
}

func (o *blockOptions) addObject(prefix string, object map[string]any) {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if nested, isObject := object[key].(map[string]any); isObject {
			o.addObject(prefix+key+".", nested)
		} else if object[key] != nil {
			o.keys, o.values[prefix+key] = append(o.keys, prefix+key), fmt.Sprint(object[key])
		}
	}
}

// isCDROM reports whether o is the -device argument of a CD-ROM drive.
func (o *blockOptions) isCDROM() bool {
	return strings.HasSuffix(cmp.Or(o.values["driver"], o.keys[0]), "-cd")
}

// isReadOnly reports whether the node with prefix, or one that it is nested in, is
// declared read-only, is a backing file or is one of readOnlyNames.
func (o *blockOptions) isReadOnly(prefix string, readOnlyNames map[string]bool) bool {
	ancestor := ""
	for child := range strings.SplitAfterSeq(prefix, ".") {
		isDeclared := slices.Contains(trueValues, o.values[ancestor+"read-only"]) || slices.Contains(trueValues, o.values[ancestor+"readonly"])
		if isDeclared || o.values["media"] == "cdrom" || child == "backing." || readOnlyNames[o.values[ancestor+"node-name"]] {
			return true
		}
		ancestor += child
	}
	return false
}

// findReadOnlyNames returns the names of the nodes that are only the backing file of others, or the file of read-only ones.
func findReadOnlyNames(nodes []blockOptions) map[string]bool {
	names, writableNames := map[string]bool{}, map[string]bool{}
	for _, node := range slices.Backward(nodes) { // A reference follows the definition of its node.
		for _, key := range node.keys {
			child := key[strings.LastIndex(key, ".")+1:]
			if name := node.values[key]; name != "" && (child == "backing" || child == "file" || key == "drive" && !node.isCDROM()) {
				writableNames[name] = writableNames[name] || !node.isReadOnly(key+".", names)
				names[name] = !writableNames[name]
			}
		}
	}
	return names
}

// Export is one use of an NBD export on a Unix socket.
type Export struct {
	Name, SocketPath   string
	IsReadOnly, IsJSON bool
	// HasReconnectDelay means that its requests wait for a new connection.
	HasReconnectDelay bool
}

// ListExports returns an Export for each key PREFIXserver.path, with the name in PREFIXexport.
func ListExports(arguments []string) (exports []Export) {
	nodes := make([]blockOptions, len(arguments))
	for index, argument := range arguments {
		nodes[index] = parseOptions(argument)
	}
	readOnlyNames := findReadOnlyNames(nodes)
	for _, node := range nodes {
		for _, key := range node.keys {
			if prefix, found := strings.CutSuffix(key, "server.path"); found {
				delay, _ := strconv.ParseFloat(node.values[prefix+"reconnect-delay"], 64)
				exports = append(exports, Export{node.values[prefix+"export"], node.values[key], node.isReadOnly(prefix, readOnlyNames), node.isJSON, delay > 0})
			}
		}
	}
	return exports
}
