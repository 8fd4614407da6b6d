package mirror

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// identity follows the target name and a NUL byte in the payload of a hello, as JSON. Releases up to 0.4.0 omit it for a history without an id.
type identity struct {
	base.History
	// ChecksumKey is absent from their hellos, and they ignore it.
	ChecksumKey *datahash.Key `json:"checksum_key"`
}

// encodeIdentity returns the payload of a hello.
func (v *Volume) encodeIdentity(key datahash.Key) []byte {
	encoded, _ := json.Marshal(identity{v.options.Owner.GetHistory(), &key}) // Integers and booleans always encode.
	return fmt.Appendf(nil, "%s\x00%s", v.options.TargetName, encoded)
}

// checkHello refuses the primary of another unit or another history.
func (v *Volume) checkHello(hello stream.Message) (primary identity, err error) {
	targetName, encoded, hasIdentity := bytes.Cut(hello.Payload, []byte{0})
	if hello.Type != stream.TypeHello || string(targetName) != v.options.TargetName {
		return primary, fmt.Errorf("this replica belongs to target_name %s", v.options.TargetName)
	}
	if hasIdentity {
		if err := json.Unmarshal(encoded, &primary); err != nil {
			return primary, fmt.Errorf("decode the primary's history: %w", err)
		}
	}
	if history := v.options.Owner.GetHistory(); !history.IsSameAs(primary.History) {
		return primary, fmt.Errorf("this replica belongs to history %v, not %v", history.ID, primary.ID)
	}
	return primary, nil
}
