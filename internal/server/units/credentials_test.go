package units

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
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

// A unit is told the secrets of its initiators, and is trusted only with its own data.
func TestSecretsDifferBetweenUnits(t *testing.T) {
	m := &Manager{config: Config{Secret: []byte("secret")}}
	listSecrets := func(designator byte) []string {
		unit := metadata.Unit{UnitSpec: metadata.UnitSpec{Designator: []byte{designator}}}
		return []string{
			m.config.newServerInitiator(fenceInitiatorName, unit).CHAPSecret, m.config.newServerInitiator(dataInitiatorName, unit).CHAPSecret,
			m.getHostUnitLogin(metadata.Host{Name: "host0"}, unit, base.ClusterVersion8).CHAPSecret,
		}
	}
	secrets := slices.Sorted(slices.Values(slices.Concat(listSecrets(1), listSecrets(2))))
	if uniqueCount := len(slices.Compact(slices.Clone(secrets))); uniqueCount != len(secrets) {
		t.Fatalf("%d of %d secrets are unique", uniqueCount, len(secrets))
	}
}
