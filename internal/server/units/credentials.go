package units

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	initiatorPrefix = config.ReservedInitiatorPrefix
	// The leader's two sessions to a unit share a key and an ISID, and differ by name.
	fenceInitiatorName = initiatorPrefix + "server.fence"
	dataInitiatorName  = initiatorPrefix + "server.data"
)

// deriveKey returns 128 bits for one purpose. Deriving them keeps secrets out of the Raft log and its backups.
func (c Config) deriveKey(purpose string) []byte {
	mac := hmac.New(sha256.New, c.Secret)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)[:16]
}

// qualifyPurpose makes a derived key differ between histories, so that a login to a
// foreign unit fails, and so does its receipt. An upgrade changes no key.
func qualifyPurpose(purpose string, signingID base.HistoryID) string {
	if signingID == base.NoHistoryID {
		return purpose
	}
	return fmt.Sprintf("%s in history %v", purpose, signingID)
}

func (c Config) getSigningID() base.HistoryID {
	if c.GetHistory == nil {
		return base.NoHistoryID
	}
	return c.GetHistory().GetSigningID()
}

func (c Config) deriveSecret(role, name string, generation uint64, isStock bool) string {
	purpose := fmt.Sprintf("chap %s %q %d", role, name, generation)
	if !isStock { // An operator has stored a stock host's secret on that host.
		purpose = qualifyPurpose(purpose, c.getSigningID())
	}
	return hex.EncodeToString(c.deriveKey(purpose))
}

func (c Config) deriveReceiptKey(unit metadata.Unit) control.ReceiptKey {
	return c.deriveHistoryReceiptKey(unit, c.getSigningID())
}

func (c Config) deriveHistoryReceiptKey(unit metadata.Unit, signingID base.HistoryID) control.ReceiptKey {
	return control.ReceiptKey(c.deriveKey(qualifyPurpose(fmt.Sprintf("flush receipt %x", unit.Designator), signingID)))
}

// renewReceipt signs receipt for this history if unit has issued it in one whose witnesses a restore has inherited. It returns any other unchanged.
func (c Config) renewReceipt(unit metadata.Unit, receipt base.FlushReceipt) base.FlushReceipt {
	for _, signingID := range unit.Witnesses.Histories {
		if c.deriveHistoryReceiptKey(unit, signingID).NewSigner().IsAuthentic(receipt) {
			return c.deriveReceiptKey(unit).NewSigner().SignCounter(receipt.Counter)
		}
	}
	return receipt
}

// restrictToUnit returns login with a secret that no other unit accepts, since each unit is told the secrets of its initiators.
func (c Config) restrictToUnit(login control.Initiator, unit metadata.Unit) control.Initiator {
	login.CHAPSecret = hex.EncodeToString(c.deriveKey(fmt.Sprintf("chap %s on unit %x", login.CHAPSecret, unit.Designator)))
	return login
}

func (c Config) newServerInitiator(name string, unit metadata.Unit) control.Initiator {
	return c.restrictToUnit(control.Initiator{Name: name, CHAPSecret: c.deriveSecret("server", name, 0, false), IsServer: true}, unit)
}

// getHostUnitLogin is GetHostLogin for one unit. An operator has stored the one secret of a stock host on that host.
func (m *Manager) getHostUnitLogin(host metadata.Host, unit metadata.Unit, version base.ClusterVersion) control.Initiator {
	if host.Stock || host.KeepsSharedSecret || version < base.ClusterVersion8 {
		return m.GetHostLogin(host)
	}
	return m.config.restrictToUnit(m.GetHostLogin(host), unit)
}

// GetHostLogin returns the iSCSI name and CHAP secret of host on the cluster's own
// units. The name is empty for a stock host that has no access to them.
func (m *Manager) GetHostLogin(host metadata.Host) control.Initiator {
	name := host.InitiatorName
	if !host.IsOperatorDefined() {
		name = initiatorPrefix + "host." + host.Name
	} else if config.IsReservedInitiatorName(name) {
		name = "" // Release 0.2.0 accepted it.
	}
	role := "host"
	if host.SecretHistory != base.NoHistoryID {
		role += " of history " + host.SecretHistory.String()
	}
	return control.Initiator{Name: name, CHAPSecret: m.config.deriveSecret(role, host.Name, host.SecretGeneration, host.Stock)}
}

// GetUnitLogin returns the parameters with which host logs in to unit in order to use key.
// They lack the CHAP secret of a third-party unit, which all initiators share.
func (m *Manager) GetUnitLogin(unit metadata.Unit, host metadata.Host, key base.Key) initiator.Config {
	login := m.config.newLoginConfig(unit, m.getHostUnitLogin(host, unit, m.leader.GetClusterVersion()), key)
	if unit.ThirdParty {
		login.CHAP.Secret = ""
	}
	return login
}

func (c Config) newLoginConfig(unit metadata.Unit, identity control.Initiator, key base.Key) initiator.Config {
	login := initiator.Config{
		InitiatorName: identity.Name, ISID: iscsi.NewISID(key), TargetName: unit.TargetName, Portals: unit.ListPortals(), LUN: uint16(unit.LUN),
		CHAP:         initiator.CHAP{Name: identity.Name, Secret: identity.CHAPSecret},
		FlushReceipt: c.deriveReceiptKey(unit).NewSigner().SignCounter(unit.FlushCounter),
	}
	if unit.ThirdParty {
		// Linux LIO admits I/O by initiator name, whatever the ISID. Under one name,
		// registering a new key would revive the sessions of a preempted one. The unit
		// id keeps the sessions to two logical units of one target apart.
		login.InitiatorName += fmt.Sprintf(".k%x.u%d", uint64(key), unit.ID)
		if unit.Incarnation != 0 { // The login of an earlier cluster must not reinstate a session of this one.
			login.InitiatorName += fmt.Sprintf(".i%x", unit.Incarnation)
		}
		login.CHAP = initiator.CHAP{Name: unit.CHAPUser, Secret: unit.CHAPSecret}
	}
	return login
}

// updateHostsVersion advances hostsVersion if a login has changed in a way that
// admitting new keys does not convey. It returns the value for its next call.
func (m *Manager) updateHostsVersion(previous []metadata.Host) (current []metadata.Host) {
	m.leader.View(func(state *metadata.State) { current = state.ListHosts() })
	current = slices.DeleteFunc(current, func(host metadata.Host) bool { return !host.Stock && host.SecretGeneration == 0 })
	if !slices.EqualFunc(previous, current, func(a, b metadata.Host) bool {
		return a.Name == b.Name && a.InitiatorName == b.InitiatorName && a.SecretGeneration == b.SecretGeneration && a.Removed == b.Removed
	}) {
		m.hasStockHosts.Store(slices.ContainsFunc(current, func(host metadata.Host) bool { return host.Stock && !host.Removed }))
		m.hostsVersion.Add(1)
		m.leader.NotifyChange()
	}
	return current
}

// HasStockHosts reports whether any stock client may connect.
func (m *Manager) HasStockHosts() bool { return m.hasStockHosts.Load() }
