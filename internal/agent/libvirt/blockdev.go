package libvirt

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// optionPattern matches one KEY=VALUE or KEY of a QEMU argument, in which a doubled comma is a literal one.
var optionPattern = regexp.MustCompile(`([\w.-]+)(=(?:[^,]|,,)*)?`)

// trueValues are the spellings that QEMU's qapi_bool_parse accepts.
var trueValues = []string{"on", "yes", "true", "y"}

// blockOptions is a -blockdev or -drive argument. The keys of a nested node have a prefix, such as "backing.file.".
type blockOptions struct {
	keys   []string // In order.
	values map[string]string
}

func parseOptions(argument string) blockOptions {
	options := blockOptions{values: map[string]string{}}
	for _, match := range optionPattern.FindAllStringSubmatch(argument, -1) {
		options.keys = append(options.keys, match[1])
		options.values[match[1]] = strings.ReplaceAll(cmp.Or(match[2], "=on")[1:], ",,", ",")
	}
	return options
}

// isReadOnly reports whether the node with prefix, or one that it is nested in, is
// declared read-only, is a backing file or is one of readOnlyNames.
func (o blockOptions) isReadOnly(prefix string, readOnlyNames map[string]bool) bool {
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

// findReadOnlyNames returns the names of the nodes that are the backing file of another, or the file of a read-only one.
func findReadOnlyNames(nodes []blockOptions) map[string]bool {
	names := map[string]bool{}
	for _, node := range slices.Backward(nodes) { // A reference follows the definition of its node.
		for _, key := range node.keys {
			child := key[strings.LastIndex(key, ".")+1:]
			if name := node.values[key]; name != "" && (child == "backing" || child == "file") && node.isReadOnly(key+".", names) {
				names[name] = true
			}
		}
	}
	return names
}

// listNodeExports returns an export for each key PREFIXserver.path, with the name in PREFIXexport.
func listNodeExports(nodes []blockOptions) (exports []export) {
	readOnlyNames := findReadOnlyNames(nodes)
	for _, node := range nodes {
		for _, key := range node.keys {
			if prefix, found := strings.CutSuffix(key, "server.path"); found {
				exports = append(exports, export{node.values[prefix+"export"], node.values[key], node.isReadOnly(prefix, readOnlyNames)})
			}
		}
	}
	return exports
}
