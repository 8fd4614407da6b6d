package base

// ExtentState is pnfs_scsi_extent_state4 (RFC 8154 §2.4).
type ExtentState uint32

const (
	// ReadWriteData is committed storage that the holder may read and write.
	ReadWriteData ExtentState = iota
	// ReadData is committed storage that the holder may only read.
	ReadData
	// InvalidData is allocated storage that reads as zeros until LAYOUTCOMMIT.
	InvalidData
	// NoneData is a hole. Its Unit is the file's home unit.
	NoneData
)

// Extent maps a range of a file to contiguous storage on one unit.
type Extent struct {
	Range   FileRange
	Storage DeviceOffset // Location of Range.Start.
	Unit    UnitID
	State   ExtentState
}

// Clip returns the part of e inside bounds, which must overlap it.
func (e Extent) Clip(bounds FileRange) Extent {
	clipped := e.Range.Intersect(bounds)
	e.Storage += DeviceOffset(clipped.Start - e.Range.Start)
	e.Range = clipped
	return e
}

// StorageRange returns the bytes of e.Unit that e occupies.
func (e Extent) StorageRange() DeviceRange { return NewRange(e.Storage, e.Range.Length()) }

// IOMode is layoutiomode4 (RFC 8881 §3.3.20).
type IOMode uint32

const (
	// IOModeRead permits reads.
	IOModeRead IOMode = iota + 1
	// IOModeReadWrite permits reads and writes.
	IOModeReadWrite
	// IOModeAny matches both modes in a recall or a return.
	IOModeAny
)
