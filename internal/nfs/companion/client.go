package companion

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/fencefs/fencefs/internal/base"
)

// Version is the only version of the program.
const Version = 1

// The procedure numbers of companion.x.
const (
	procedureGetLeader = iota + 1
	procedureHeartbeat
	procedureIssueKey
	procedureConfirmKey
	procedureRetireKey
	procedureGetUnits
	_ // Reserved: release 0.2.0 used this number.
	_ // Reserved: release 0.2.0 used this number.
	procedureDetachImage
	procedureRegrant
	procedureCreateImage
)

// Error makes every Status but OK usable as an error and with errors.Is.
func (m Status) Error() string {
	if name, ok := Status_name[m]; ok {
		return "companion status " + name
	}
	return fmt.Sprintf("companion status %d", int32(m))
}

// Client calls the program through a function that performs one remote
// procedure call of COMPANION_PROGRAM_PROGRAM_NUMBER and Version. Its methods
// return that function's error, or the Status of a refused call.
type Client func(ctx context.Context, procedure uint32, arguments io.WriterTo, result io.ReaderFrom) error

// call performs a procedure whose result contains status.
func (c Client) call(ctx context.Context, procedure uint32, arguments io.WriterTo, result io.ReaderFrom, status *Status) error {
	if err := c(ctx, procedure, arguments, result); err != nil {
		return err
	}
	if *status != OK {
		return *status
	}
	return nil
}

func (c Client) callForStatus(ctx context.Context, procedure uint32, arguments io.WriterTo) error {
	var result StatusResult
	return c.call(ctx, procedure, arguments, &result, &result.Status)
}

// GetLeader asks any server which one leads.
func (c Client) GetLeader(ctx context.Context) (LeaderResult, error) {
	var result LeaderResult
	err := c(ctx, procedureGetLeader, bytes.NewReader(nil), &result)
	return result, err
}

// SendHeartbeat renews the lease of client and reports the flush counters that it has seen.
func (c Client) SendHeartbeat(ctx context.Context, client base.ClientID, key base.Key, witnesses []FlushWitness) error {
	return c.callForStatus(ctx, procedureHeartbeat, &HeartbeatArguments{uint64(client), uint64(key), witnesses})
}

// IssueKey returns the live key of client, after issuing one if it has none.
func (c Client) IssueKey(ctx context.Context, client base.ClientID) (base.Key, error) {
	var result KeyResult
	err := c.call(ctx, procedureIssueKey, &ClientArguments{uint64(client)}, &result, &result.Status)
	return base.Key(result.Key), err
}

// ConfirmKey succeeds only if no fence of key had been logged when the call was sent.
func (c Client) ConfirmKey(ctx context.Context, client base.ClientID, key base.Key) error {
	return c.callForStatus(ctx, procedureConfirmKey, &KeyArguments{uint64(client), uint64(key)})
}

// RetireKey logs a fence of key. From then on the server delays every request
// for the ranges of key until the units have preempted it.
func (c Client) RetireKey(ctx context.Context, client base.ClientID, key base.Key) error {
	return c.callForStatus(ctx, procedureRetireKey, &KeyArguments{uint64(client), uint64(key)})
}

// GetUnits waits until unit accepts key, and returns its login parameters. If
// unit is 0, it returns those of all units that accept key after a short wait.
func (c Client) GetUnits(ctx context.Context, client base.ClientID, key base.Key, unit base.UnitID) ([]UnitLogin, error) {
	var result UnitsResult
	err := c.call(ctx, procedureGetUnits, &UnitsArguments{uint64(client), uint64(key), uint32(unit)}, &result, &result.Status)
	return result.Units, err
}

// DetachImage deletes the attachment of owner to file, barred or not. It succeeds if there is none.
func (c Client) DetachImage(ctx context.Context, client base.ClientID, file base.FileID, owner []byte) error {
	return c.callForStatus(ctx, procedureDetachImage, &AttachArguments{uint64(client), uint64(file), owner})
}

// RegrantRange restores the revoked read-write layout of fileRange under key,
// provided that no other writer has touched fileRange since the fence.
func (c Client) RegrantRange(ctx context.Context, client base.ClientID, key base.Key, file base.FileID, fileRange base.FileRange) error {
	arguments := RegrantArguments{uint64(client), uint64(key), uint64(file), uint64(fileRange.Start), fileRange.Length()}
	return c.callForStatus(ctx, procedureRegrant, &arguments)
}

// CreateImage creates a thin image, or an ordinary sparse file if isShared, in the root directory.
// A repetition needs the same random verifier, because the image can exist after ERR_DELAY.
func (c Client) CreateImage(ctx context.Context, client base.ClientID, name string, size uint64, isShared bool, verifier [8]byte) error {
	arguments := CreateArguments{Client: uint64(client), Name: []byte(name), Size: size, IsShared: isShared, Verifier: verifier}
	return c.callForStatus(ctx, procedureCreateImage, &arguments)
}
