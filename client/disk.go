package client

import (
	"context"
	"errors"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// Limits are the rates that `fencefs image limit` has set. The client does not enforce them: a program that serves guests does.
type Limits = base.Limits

// DiskProperties determine how a file appears to a guest. Only Limits ever change.
type DiskProperties struct {
	// HasHashedSerial means that the serial number of a long name ends with a hash of it. It is false before cluster version 7.
	HasHashedSerial bool
	// SectorSize is the logical block size for a guest. 0 means 512.
	SectorSize uint32
	Limits     Limits
}

// FetchDiskProperties asks the servers for the DiskProperties of the file.
func (f *File) FetchDiskProperties(ctx context.Context) (DiskProperties, error) {
	var result companion.DiskResult
	err := f.inode.client.callServer(ctx, func(session *nfsclient.Session) (err error) {
		result, err = session.Companion.GetDisk(ctx, session.ClientID, f.inode.id)
		return err
	})
	properties := DiskProperties{HasHashedSerial: result.HasHashedSerial, SectorSize: result.SectorSize}
	var settings []base.LimitSetting
	for _, setting := range result.Limits {
		settings = append(settings, base.LimitSetting(setting))
	}
	if err == nil {
		properties.Limits, err = Limits{}.ApplySettings(settings)
	}
	return properties, newPathError("fetch disk properties", f.name, err)
}

type (
	// Source is a user of a file from which a migration's destination may get its guest.
	Source = base.Source
	// Activity is the result of Config.GetOwnerActivity.
	Activity = base.Activity
)

// ErrOutdatedTables is a result of File.QuerySources.
var ErrOutdatedTables = errors.New("the migration's source has written since this QEMU loaded the disk's qcow2 tables")

// QuerySources returns those of earlier, in their order, that have not ended. Without earlier, it finds the older members of an
// image, or the other users of an ordinary file that have guestID or are silent. It finds none before cluster version 7.
// It fails with ErrOutdatedTables if another attachment of an image has written since the last call with loadsTables.
func (f *File) QuerySources(ctx context.Context, guestID string, earlier []Source, loadsTables bool) (sources []Source, err error) {
	var hasOutdatedTables bool
	arguments := companion.SourcesArguments{File: f.ID(), Owner: []byte(f.owner), GuestId: []byte(guestID), LoadsTables: loadsTables}
	for _, source := range earlier {
		arguments.Ids = append(arguments.Ids, companion.EncodeSourceID(source.SourceID))
	}
	err = f.inode.client.callServer(ctx, func(session *nfsclient.Session) (err error) {
		arguments.Client = uint64(session.ClientID)
		sources, hasOutdatedTables, err = session.Companion.QuerySources(ctx, arguments)
		return err
	})
	if err == nil && hasOutdatedTables && !loadsTables {
		err = ErrOutdatedTables
	}
	return sources, newPathError("query sources", f.name, err)
}

func (s serverEvents) QueryActivity(ctx context.Context, id base.FileID, owner string) (activity Activity, err error) {
	if getActivity := s.client.config.GetOwnerActivity; getActivity != nil {
		activity = getActivity(uint64(id), owner)
	}
	usage, err := s.client.getUsage(ctx, id, owner)
	activity.HasEnded = usage != companion.USAGE_LIVE
	return activity, err
}
