package client

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// errReplaced refuses an Open whose ExpectedID is another file's.
var errReplaced = errors.New("the name now denotes another file")

// OpenOptions modify Open. Guest and the fields after it apply only to a new
// attachment of an image: a resumed one keeps its role.
type OpenOptions struct {
	// Owner names an attachment of an image on this host. Opening again with the
	// same Owner resumes it, even after a restart, until Client.Detach ends it.
	// The default is a new attachment that ends at Close.
	Owner string
	// Resume fails with ErrOwnershipLost unless the servers still know the attachment of Owner.
	Resume bool
	// ResumeWrites is for an Owner that an earlier process has left open. It fails with ErrDataLost unless
	// Config.RetentionDirectory proves that every completed write of Owner is saved or still retained.
	ResumeWrites bool
	// ExpectedID, if not 0, fails the Open without any effect unless it is the file's ID.
	ExpectedID uint64
	// OpensByID opens the file with ExpectedID, whatever its name is now. It requires ReadOnly, because a rename revokes writers.
	OpensByID bool
	// ExpectedGeneration, if not nil, fails the Open with ErrOwnershipLost unless it is the File's Generation.
	// It is for an ordinary file, and with ReadOnly, what Resume is for an attachment.
	ExpectedGeneration *uint64
	// ReadOnly opens without an attachment. It takes nothing and fences nobody, and only
	// a forced rollback or shrink revokes it. Writes fail with fs.ErrPermission.
	ReadOnly bool
	// Observer, if not nil, takes part in the handoffs of the File. Unless ReadOnly is set, it needs cluster version 2.
	Observer Observer

	// Guest takes the image at Open. Any other attachment takes it at its first write.
	Guest bool
	// GuestID identifies a guest across its migrations, in at most 255 bytes.
	GuestID string
	// Incoming declares a migration destination. It joins the image's members,
	// if there are any, and takes the image from them at its first write.
	Incoming bool
	// MayBeIncoming is Incoming if every member is a guest with the same GuestID.
	MayBeIncoming bool
	// RequireWritable fails with ErrInUse or ErrPinned where the File would be read-only.
	RequireWritable bool
	// RequireConsistentReads fails with ErrInUse beside a live member that has written. If the File is read-only, its reads fail
	// with ErrOwnershipLost from the image's next write on. It is for tools, and is ignored before cluster version 7.
	RequireConsistentReads bool
	// Exclusive fails with ErrInUse if the image has a member, even on a silent host.
	Exclusive bool
	// RequireHandoff is for a guest that continues from migrated or saved memory, over an interface that sends no flush
	// first. It fails with ErrNoHandoff unless the guest's previous attachment is ready, or ended with RecordHandoff.
	RequireHandoff bool
}

// validate checks the options of an Open of the file with the given ID.
func (o OpenOptions) validate(id uint64) error {
	switch {
	case len(o.Owner) > companion.MAX_OWNER_LENGTH:
		return fmt.Errorf("%w: Owner has %d bytes, limit is %d", fs.ErrInvalid, len(o.Owner), companion.MAX_OWNER_LENGTH)
	case o.ReadOnly && len(base.ReaderOwnerPrefix+o.Owner) > companion.MAX_OWNER_LENGTH:
		return fmt.Errorf("%w: Owner has %d bytes, limit with ReadOnly is %d", fs.ErrInvalid, len(o.Owner), companion.MAX_OWNER_LENGTH-len(base.ReaderOwnerPrefix))
	case len(o.GuestID) > companion.MAX_NAME_LENGTH:
		return fmt.Errorf("%w: GuestID has %d bytes, limit is %d", fs.ErrInvalid, len(o.GuestID), companion.MAX_NAME_LENGTH)
	case o.ResumeWrites && (o.Owner == "" || o.ReadOnly):
		return fmt.Errorf("%w: ResumeWrites requires Owner and excludes ReadOnly", fs.ErrInvalid)
	case o.Resume && o.Owner == "":
		return fmt.Errorf("%w: Resume requires Owner", fs.ErrInvalid)
	case o.OpensByID && !o.ReadOnly:
		return fmt.Errorf("%w: OpensByID requires ReadOnly", fs.ErrInvalid)
	case o.ReadOnly && (o.Incoming || o.RequireWritable):
		return fmt.Errorf("%w: ReadOnly excludes Incoming and RequireWritable", fs.ErrInvalid)
	case o.RequireConsistentReads && (o.ReadOnly || o.Guest || o.Incoming || o.MayBeIncoming):
		return fmt.Errorf("%w: RequireConsistentReads excludes ReadOnly, Guest, Incoming and MayBeIncoming", fs.ErrInvalid)
	case o.ExpectedID != 0 && o.ExpectedID != id:
		return fmt.Errorf("%w: its ID is %d, expected %d", errReplaced, id, o.ExpectedID)
	default:
		return nil
	}
}

func (o OpenOptions) newIntent() companion.Intent {
	return companion.Intent{
		MustResume: o.Resume, IsGuest: o.Guest, GuestId: []byte(o.GuestID), IsIncoming: o.Incoming,
		MayBeIncoming: o.MayBeIncoming, RequireWritable: o.RequireWritable, IsExclusive: o.Exclusive, RequireHandoff: o.RequireHandoff,
	}
}

// IsReadOnly reports whether the File can never write: it was opened with ReadOnly,
// beside a live member of its image, or on a host that the image is not pinned to.
func (f *File) IsReadOnly() bool {
	f.inode.mutex.Lock()
	defer f.inode.mutex.Unlock()
	return f.writeRefusal != nil
}
