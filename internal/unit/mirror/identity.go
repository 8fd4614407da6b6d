package mirror

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// encodeIdentity returns the payload of a hello: the target name and, once the
// history has an id, a NUL byte and the history in JSON.
func (v *Volume) encodeIdentity() []byte {
	history := v.options.Owner.GetHistory()
	if history.ID == base.NoHistoryID {
		return []byte(v.options.TargetName)
	}
	encoded, _ := json.Marshal(history) // Integers and booleans always encode.
	return fmt.Appendf(nil, "%s\x00%s", v.options.TargetName, encoded)
}

// checkHello refuses the primary of another unit or another history.
func (v *Volume) checkHello(hello stream.Message) error {
	targetName, encoded, hasHistory := bytes.Cut(hello.Payload, []byte{0})
	if hello.Type != stream.TypeHello || string(targetName) != v.options.TargetName {
		return fmt.Errorf("this replica belongs to target_name %s", v.options.TargetName)
	}
	var primaryHistory base.History
	if hasHistory {
		err := json.Unmarshal(encoded, &primaryHistory)
		if err != nil {
			return fmt.Errorf("decode the primary's history: %w", err)
		}
	}
	if history := v.options.Owner.GetHistory(); !history.IsSameAs(primaryHistory) {
		return fmt.Errorf("this replica belongs to history %v, not %v", history.ID, primaryHistory.ID)
	}
	return nil
}
