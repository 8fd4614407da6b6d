package base

// LayerHandle names one layer of one unit. The leader assigns it, and may reuse it once the unit's row is absent.
type LayerHandle uint32

const (
	// PlainHandle addresses an extent's own blocks, its home, without any layer.
	PlainHandle LayerHandle = 0
	// MaxLayerHandle is the highest handle. It keeps every address below 2^63.
	MaxLayerHandle LayerHandle = 1<<17 - 1
	// MaxLayeredUnitSize is the size of the largest unit that can have layers, in bytes.
	MaxLayeredUnitSize = 1 << layerHandleShift
	// LayerRegionSize is the size of the aligned range of a unit that one map page describes, in bytes.
	LayerRegionSize = 2 << 20

	layerHandleShift = 46
)

// GetAddress returns the address of offset in layer h. offset must be below MaxLayeredUnitSize.
func (h LayerHandle) GetAddress(offset DeviceOffset) DeviceOffset {
	return DeviceOffset(h)<<layerHandleShift | offset
}

// GetRange returns the addresses of extent in layer h.
func (h LayerHandle) GetRange(extent DeviceRange) DeviceRange {
	return NewRange(h.GetAddress(extent.Start), extent.Length())
}

// SplitAddress is the inverse of LayerHandle.GetAddress. It does not apply to a unit above MaxLayeredUnitSize.
func SplitAddress(address DeviceOffset) (LayerHandle, DeviceOffset) {
	return LayerHandle(address >> layerHandleShift), address & (MaxLayeredUnitSize - 1)
}

// SplitRange is the inverse of LayerHandle.GetRange. The caller checks the result against the unit's size.
func SplitRange(addresses DeviceRange) (LayerHandle, DeviceRange) {
	handle, offset := SplitAddress(addresses.Start)
	return handle, NewRange(offset, addresses.Length())
}

// LayerState is the state of a row in a unit's layer table.
type LayerState uint8

const (
	// LayerAbsent is the state of an unused handle. Setting it erases a row that has no pages,
	// and gives its children its parent.
	LayerAbsent LayerState = iota
	// LayerLive is an image's head or a snapshot.
	LayerLive
	// LayerHidden is a deleted layer that stays because other layers depend on it. The unit treats it as LayerLive.
	LayerHidden
	// LayerDeleted permits REMOVE LAYER, and refuses I/O through the handle. Only LayerAbsent can follow it.
	LayerDeleted
)

// LayerRow is one row of a unit's layer table.
//
// A layer reads each block as the nearest layer wrote it, among itself and its ancestors, or else from home.
// A write through a handle leaves home unchanged, unless COPY HOME has given that layer the block.
type LayerRow struct {
	Handle LayerHandle
	// Parent is PlainHandle for a root. It can change only by adding or removing ancestors that have no pages.
	Parent LayerHandle
	// File and Generation identify the layer. They cannot change while the row exists.
	File       FileID
	Generation uint64
	State      LayerState
	// PageCount is the number of regions in which the layer has a map page. SET LAYERS ignores it.
	PageCount uint64
	// BlockCount is the number of pool blocks of data that the layer owns. SET LAYERS ignores it.
	BlockCount uint64
}

// PoolUsage describes the pool in which a unit keeps the data and map pages of its layers.
type PoolUsage struct {
	UsedBytes     uint64
	CapacityBytes uint64
}
