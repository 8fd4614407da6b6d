package companiond

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// allUnitsWait bounds how long a silent unit delays GET_UNITS of all units.
const allUnitsWait = 500 * time.Millisecond

// service implements companion.CompanionProgram for one connection.
type service struct {
	leadership Leadership
	host       string
	// declaredVersion is the peer's base.ClusterVersion. It is 0 for release 0.3.0 and earlier ones.
	declaredVersion atomic.Uint32
	// hasSetRetention is set by SET_RETENTION, whose id is 0 in a process that has inherited a log without one.
	hasSetRetention atomic.Bool
}

// caller is a client that has been authenticated at the leader.
type caller struct {
	*coordinator.Coordinator
	client metadata.Client
}

// runAsClient runs handle if id is a native client of the peer's host.
func (s *service) runAsClient(c *coordinator.Coordinator, id uint64, handle func(caller) error) error {
	client, err := c.GetClient(base.ClientID(id))
	if err != nil {
		return err
	}
	if client.Host != s.host || client.Stock {
		return companion.ERR_ACCESS
	}
	c.RenewLease(client.ID)
	if s.getSupportedVersion() >= base.NewestClusterVersion {
		c.RecordCurrentClient(client.ID)
	}
	return handle(caller{c, client})
}

// serve runs handle on the leader. A client acts on every status, so none is returned before the state that
// it came from is confirmed (safety rules 5 and 15). files lists those whose extents or holder the reply describes.
func (s *service) serve(id uint64, handle func(caller) error, files ...base.FileID) companion.Status {
	return s.serveWithoutClient(func(c *coordinator.Coordinator) error { return s.runAsClient(c, id, handle) }, files...)
}

// serveWithoutClient is serve for a caller that has only its host's certificate.
func (s *service) serveWithoutClient(handle func(*coordinator.Coordinator) error, files ...base.FileID) companion.Status {
	c := s.leadership.GetCoordinator()
	if c == nil {
		return companion.ERR_NOT_LEADER
	}
	mark := c.BeginRead()
	status := getStatus(handle(c))
	if status == companion.ERR_QUARANTINED && s.host != pki.AdminIdentity.Name {
		status = companion.ERR_DELAY // The right disk ends a quarantine.
	}
	err := c.ConfirmWithinMaxWait(mark, files...)
	if err != nil {
		return getStatus(err)
	}
	return status
}

func (s *service) serveStatus(id uint64, handle func(caller) error, files ...base.FileID) (*companion.StatusResult, error) {
	return &companion.StatusResult{Status: s.serve(id, handle, files...)}, nil
}

func (c caller) checkKey(key uint64) error {
	if key == 0 || base.Key(key) != c.client.Key {
		return metadata.ErrFenced
	}
	return nil
}

func (s *service) CompanionV1Ping(context.Context) error { return nil }

func (s *service) CompanionV1GetLeader(context.Context) (*companion.LeaderResult, error) {
	status := s.leadership.GetRaftStatus()
	result := &companion.LeaderResult{IsLeader: s.leadership.GetCoordinator() != nil, LeaderAddress: status.Leader.NFSAddress}
	for _, member := range status.Members {
		result.ServerAddresses = append(result.ServerAddresses, member.NFSAddress)
	}
	return result, nil
}

// CompanionV1Heartbeat is the only procedure whose success is not confirmed, because it promises nothing.
func (s *service) CompanionV1Heartbeat(_ context.Context, arguments *companion.HeartbeatArguments) (*companion.StatusResult, error) {
	isRecorded := false // A refused heartbeat runs handle twice.
	handle := func(c caller) error {
		for _, witness := range arguments.Witnesses {
			c.Units.RecordWitness(s.host, base.UnitID(witness.Unit), decodeWitness(witness))
		}
		if !isRecorded {
			c.Units.RecordHeartbeat(c.client.ID)
			isRecorded = true
		}
		if arguments.Key == 0 {
			return nil
		}
		return c.checkKey(arguments.Key)
	}
	if c := s.leadership.GetCoordinator(); c != nil {
		if err := s.runAsClient(c, arguments.Client, handle); err == nil {
			return &companion.StatusResult{Status: companion.OK}, nil
		}
	}
	return s.serveStatus(arguments.Client, handle) // A refusal is confirmed like any other reply.
}

func (s *service) CompanionV1IssueKey(ctx context.Context, arguments *companion.ClientArguments) (*companion.KeyResult, error) {
	var key base.Key
	status := s.serve(arguments.Client, func(c caller) (err error) {
		if c.client.RetentionID == 0 && !s.hasSetRetention.Load() && s.declaredVersion.Load() == 0 { // Only releases before base.MinRelease omit that call.
			c.ReportOldClient(s.host)
			return companion.ERR_UNSUPPORTED
		}
		if err = c.Units.EndWitnessWait(c.client); err != nil {
			return err
		}
		key, err = metastore.Propose(c.Leader, metadata.RenewKey{Client: c.client.ID})
		if err != nil {
			return err
		}
		if s.host == pki.AdminIdentity.Name { // A restore awaits no command, but takes a key that no archive has for an unknown host's.
			c.Units.RequestWholeArchive().WaitBriefly(ctx)
			return nil
		}
		return c.Units.RequestWholeArchive().WaitForSecondCopy(ctx) // A restore then knows whose receipts to await.
	})
	return &companion.KeyResult{Status: status, Key: uint64(key)}, nil
}

func (s *service) CompanionV1ConfirmKey(_ context.Context, arguments *companion.KeyArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if mutation.IsDisabled(mutation.RetirePreemptedKey) {
			return nil
		}
		return c.checkKey(arguments.Key)
	})
}

func (s *service) CompanionV1RetireKey(_ context.Context, arguments *companion.KeyArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		if errors.Is(c.checkKey(arguments.Key), metadata.ErrFenced) {
			return nil // The key is already dead.
		}
		return c.FenceKey(c.client.Key, "key retired by its client")
	})
}

func (s *service) CompanionV1GetUnits(ctx context.Context, arguments *companion.UnitsArguments) (*companion.UnitsResult, error) {
	var logins []companion.UnitLogin
	status := s.serve(arguments.Client, func(c caller) error {
		if err := c.checkKey(arguments.Key); err != nil {
			return err
		}
		if arguments.Unit != 0 {
			// A host that cannot log in takes a prompt answer as proof that the fault is its own, and retires its key.
			if !c.Units.WaitUntilResponsive(ctx, base.UnitID(arguments.Unit)) {
				return coordinator.ErrDelay
			}
			return c.appendLogin(ctx, &logins, base.UnitID(arguments.Unit))
		}
		ctx, cancel := context.WithTimeout(ctx, allUnitsWait)
		defer cancel()
		var units []metadata.Unit
		c.View(func(state *metadata.State) { units = state.ListUnits() })
		for _, unit := range units {
			_ = c.appendLogin(ctx, &logins, unit.ID) // The client asks for a missing unit when it needs it.
		}
		return nil
	})
	return &companion.UnitsResult{Status: status, Units: logins}, nil
}

func (c caller) appendLogin(ctx context.Context, logins *[]companion.UnitLogin, id base.UnitID) error {
	unit, err := c.GetDevice(ctx, c.client.ID, base.NewDeviceID(id, c.client.Key))
	if err != nil {
		if current, _ := c.GetClient(c.client.ID); current.Key != c.client.Key {
			return metadata.ErrFenced
		}
		return err
	}
	host, err := coordinator.Query(c.Coordinator, func(state *metadata.State) (metadata.Host, error) { return state.GetHost(c.client.Host) })
	if err != nil {
		return err
	}
	login := c.Units.GetUnitLogin(unit, host, c.client.Key)
	*logins = append(*logins, companion.UnitLogin{
		Unit: uint32(id), InitiatorName: login.InitiatorName, TargetName: login.TargetName, Portals: login.Portals, Lun: uint32(login.LUN),
		ChapName: login.CHAP.Name, ChapSecret: []byte(login.CHAP.Secret),
		FlushCounter: uint64(login.FlushReceipt.Counter), FlushSignature: login.FlushReceipt.Signature,
	})
	return nil
}

func (s *service) CompanionV1CreateImage(_ context.Context, arguments *companion.CreateArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		name := string(arguments.Name)
		err := cmp.Or(base.CheckImageName(name), admin.CheckNewImageName(name))
		if err != nil {
			return err
		}
		command := metadata.CreateImage{
			Verifier:  new(metadata.Verifier(arguments.Verifier)),
			Directory: metadata.RootID, Name: name, Size: arguments.Size, Shared: arguments.IsShared,
		}
		_, err = metastore.Propose(c.Leader, metadata.CreateImageForHost{Host: s.host, Image: command})
		return err
	}, metadata.RootID)
}

func (s *service) CompanionV1DetachImage(_ context.Context, arguments *companion.AttachArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		_, err := metastore.Propose(c.Leader, metadata.ForgetAttachment{Client: c.client.ID, File: base.FileID(arguments.File), Owner: string(arguments.Owner)})
		return err
	}, base.FileID(arguments.File))
}

func (s *service) CompanionV1Regrant(ctx context.Context, arguments *companion.RegrantArguments) (*companion.StatusResult, error) {
	return s.serveStatus(arguments.Client, func(c caller) error {
		fileRange := base.NewRange(base.FileOffset(arguments.Offset), arguments.Length)
		err := c.grantRange(ctx, metadata.Requester{Client: c.client.ID, Resume: true}, arguments.Key, base.FileID(arguments.File), fileRange)
		if errors.Is(err, metadata.ErrOwnershipLost) {
			return companion.ERR_RANGE_LOST
		}
		return err
	}, base.FileID(arguments.File))
}

// grantRange grants a write layout of fileRange, or of the whole of an image, without allocating.
func (c caller) grantRange(ctx context.Context, requester metadata.Requester, key uint64, file base.FileID, fileRange base.FileRange) error {
	if err := c.checkKey(key); err != nil {
		return err
	}
	command := metadata.GetLayout{Requester: requester, File: file, Mode: base.IOModeReadWrite, Required: fileRange, SkipAllocation: true}
	_, err := c.GetLayout(ctx, metadata.RequestID{}, command)
	return err
}
