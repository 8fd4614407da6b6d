package units

import (
	"fmt"
	"testing"

	"github.com/fencefs/fencefs/internal/metadata"
)

// Stock hosts store their CHAP secret, and running hosts keep receipts across an upgrade of the servers.
func TestDerivedSecretsOfVersion1(t *testing.T) {
	m := &Manager{config: Config{Secret: []byte("secret")}}
	for actual, expected := range map[string]string{
		m.GetHostLogin(metadata.Host{Name: "backup0", SecretGeneration: 2}).CHAPSecret:                                  "ca15bf536a98a6053b5edb0378deb3e2",
		fmt.Sprintf("%x", m.config.deriveReceiptKey(metadata.Unit{UnitSpec: metadata.UnitSpec{Designator: []byte{1}}})): "aefaec3e86219bd769171ca118c25d51",
	} {
		if actual != expected {
			t.Errorf("derived %s, expected %s", actual, expected)
		}
	}
}
