package units

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

// additionMutex keeps two additions from probing one logical unit at once.
var additionMutex sync.Mutex

// AddExternalUnit adds the logical unit of a third-party target, after trying
// everything that fencing and zeroing need of it. url has the form
// iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN. Without overwrite, it refuses a
// device that has data or registrations. For a unit that it has already added, it only replaces the CHAP credentials.
func (m *Manager) AddExternalUnit(ctx context.Context, name, url string, overwrite bool) error {
	unit, err := ParseUnitURL(url)
	if err != nil {
		return err
	}
	unit.Name = name
	additionMutex.Lock()
	defer additionMutex.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.leader.Context(), cancel)()
	session, err := m.config.logIn(ctx, m.leader.Term(), unit, fenceInitiatorName)
	if err != nil {
		return explainLoginFailure(err)
	}
	defer session.Close()
	p := probe{
		session: session, key: base.LeaderKey(m.leader.Term()), confirmTerm: m.leader.ReadIndex,
		logInVictim: func(ctx context.Context) (*initiator.Session, error) {
			return m.config.logIn(ctx, m.leader.Term(), unit, dataInitiatorName)
		},
	}
	p.identity = reuselog.Extension{Incarnation: rand.Uint64() | 1, History: m.leader.GetHistory().ID}
	unit.Designator, unit.HasEUI64Designator, err = ReadDesignator(ctx, session)
	if existing, found := m.findWithOtherCredentials(unit); err == nil && found {
		_, err = metastore.Propose(m.leader, metadata.SetUnitCredentials{Unit: existing, CHAPUser: unit.CHAPUser, CHAPSecret: unit.CHAPSecret})
		return err
	}
	if err == nil {
		err = m.checkAddable(unit)
	}
	if err == nil {
		unit.Size, err = p.run(ctx, overwrite)
	}
	if err != nil {
		return fmt.Errorf("%w: target %s: %w", metadata.ErrInvalid, unit.TargetName, err)
	}
	unit.Incarnation = p.identity.Incarnation
	_, err = metastore.Propose(m.leader, metadata.AddUnit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas})
	return err
}

func explainLoginFailure(err error) error {
	if errors.Is(err, iscsi.LoginAuthenticationFailed) {
		return fmt.Errorf("the CHAP user or secret in the URL is wrong or missing: %w", err)
	}
	return fmt.Errorf("the target must be reachable, and must accept every initiator name that starts with %s: %w", initiatorPrefix, err)
}

// findWithOtherCredentials returns the third-party unit that is the same as unit, except for its CHAP credentials.
func (m *Manager) findWithOtherCredentials(unit metadata.Unit) (id base.UnitID, found bool) {
	var existing metadata.Unit
	m.leader.View(func(state *metadata.State) { existing, _ = state.LookupUnit(unit.Name) })
	isSame := existing.ThirdParty && slices.Equal(existing.Designator, unit.Designator) &&
		existing.TargetName == unit.TargetName && existing.LUN == unit.LUN && slices.Equal(existing.ListPortals(), unit.ListPortals())
	return existing.ID, isSame && (existing.CHAPUser != unit.CHAPUser || existing.CHAPSecret != unit.CHAPSecret)
}

// checkAddable keeps a probe away from a unit that is in use.
func (m *Manager) checkAddable(unit metadata.Unit) error {
	unit.Size = base.BlockSize // It is not known yet.
	_, err := metadata.Execute(m.leader.Clone(), metadata.Header{}, metadata.AddUnit{UnitSpec: unit.UnitSpec, Replicas: unit.Replicas})
	return err
}

// unitURLPattern admits no USER%SECRET as the host or the target, which errors and the log repeat.
var unitURLPattern = regexp.MustCompile(`^iscsi://(?:([^%@/]+)%(.+)@)?(?:\[([[:xdigit:].]*:[[:xdigit:]:.]*(?:%[\w.-]+)?)\]|([^:/@%]+))(?::(\d+))?/([^/@%]+)/(\d{1,4})$`)

// ParseUnitURL returns the third-party unit that url names, without its name and identity.
func ParseUnitURL(url string) (metadata.Unit, error) {
	match := unitURLPattern.FindStringSubmatch(url)
	if match == nil { // The URL may contain a secret, so the message does not repeat it.
		return metadata.Unit{}, fmt.Errorf("%w: the URL must have the form iscsi://[USER%%SECRET@]HOST[:PORT]/TARGET/LUN", metadata.ErrInvalid)
	}
	user, secret, host, port, target := match[1], match[2], cmp.Or(match[3], match[4]), cmp.Or(match[5], "3260"), match[6]
	lun, err := strconv.ParseUint(match[7], 10, 16)
	return metadata.Unit{
		UnitSpec: metadata.UnitSpec{TargetName: target, LUN: lun, ThirdParty: true, CHAPUser: user, CHAPSecret: secret},
		Replicas: []metadata.Replica{{Name: host, Portal: net.JoinHostPort(host, port)}},
	}, err
}
