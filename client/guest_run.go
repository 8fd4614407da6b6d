package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// GuestRun is the use of an image by a guest's process, on the clock that dates the guest's saved memory.
// LastWriteTime is when the guest has submitted its last modification, or else StartTime.
type GuestRun struct {
	StartTime, LastWriteTime, EndTime time.Time
}

// encodeTime returns 0 only for the zero time.
func encodeTime(value time.Time) int64 {
	if value.IsZero() {
		return 0
	}
	return cmp.Or(value.UnixNano(), 1)
}

func (r GuestRun) encode() companion.GuestRun {
	return companion.GuestRun{StartTime: encodeTime(r.StartTime), LastWriteTime: encodeTime(r.LastWriteTime), EndTime: encodeTime(r.EndTime)}
}

// RecordRun reports the run of an Owner with OpenOptions.ReportsRun, whose guest has ended. It must precede Detach, and
// should precede the Close of its File: until it returns, the guest's saves are refused. It does nothing before cluster version 5.
func (c *Client) RecordRun(ctx context.Context, imageID uint64, owner string, run GuestRun) error {
	return c.callServer(ctx, func(session *nfsclient.Session) error {
		return session.Companion.RecordRun(ctx, session.ClientID, base.FileID(imageID), []byte(owner), run.encode())
	})
}

// CheckNaming replaces OpenOptions.SaveTime for a File without an attachment. It fails with ErrNoHandoff
// if the file has got its name or was shrunk after saveTime. It does nothing before cluster version 5.
func (f *File) CheckNaming(ctx context.Context, saveTime time.Time) error {
	return newPathError("check naming", f.name, f.inode.client.callServer(ctx, func(session *nfsclient.Session) error {
		return session.Companion.CheckNaming(ctx, session.ClientID, f.inode.id, saveTime)
	}))
}

func (s serverEvents) QueryRun(id base.FileID, owner string) companion.GuestRun {
	if s.client.config.GetOwnerRun == nil {
		return companion.GuestRun{}
	}
	return s.client.config.GetOwnerRun(uint64(id), owner).encode()
}

// callOpenAttachment passes as much of options as the cluster's version understands.
func (f *File) callOpenAttachment(ctx context.Context, session *nfsclient.Session, options OpenOptions) (companion.RoleResult, error) {
	saveTime := options.SaveTime
	if !options.SaveClockTime.IsZero() && options.SaveClockTime.Before(saveTime) {
		saveTime = options.SaveClockTime
	}
	if options.ReportsRun {
		open := companion.OpenArguments{Client: uint64(session.ClientID), File: f.ID(), Owner: []byte(f.owner), Intent: options.newIntent()}
		result, err := session.Companion.OpenForRun(ctx, companion.OpenRunArguments{
			Restore:  companion.RestoreArguments{Open: open, SaveAge: int64(time.Since(saveTime))},
			FileTime: encodeTime(options.SaveTime), ClockTime: encodeTime(options.SaveClockTime),
		})
		if !errors.Is(err, companion.ERR_UNSUPPORTED) {
			return result, err
		}
	}
	return session.Companion.OpenForRestore(ctx, session.ClientID, f.inode.id, []byte(f.owner), options.newIntent(), saveTime)
}
