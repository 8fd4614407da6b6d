package scsi

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// The vendor-specific operation codes of a fencefs unit's layers. docs/layers.md has their format.
const (
	OpLayerIn  Opcode = 0xc0
	OpLayerOut Opcode = 0xc1
)

// LayerAction is a service action of OpLayerIn or OpLayerOut. All are idempotent.
type LayerAction byte

// Service actions. Those from ActionSetLayers onward belong to OpLayerOut, and are durable after the next flush.
const (
	ActionGetLayers LayerAction = iota
	ActionCompareLayers
	ActionFindZeros
	ActionCheckLayers
	ActionSetLayers
	ActionRemoveLayer
	ActionCopyHome
	ActionCopyChanges
)

const (
	// MaxLayerRegionCount limits the regions that the ranges of one command touch, counted for each range.
	MaxLayerRegionCount = 512
	// MaxLayerRowCount limits the rows of one SET LAYERS or GET LAYERS.
	MaxLayerRowCount = 1024
	// MaxLayerReplySize limits the reply to any OpLayerIn, in bytes.
	MaxLayerReplySize = 64 << 10

	layerRowSize, layerRangeSize, poolUsageSize = 48, 16, 16
)

var (
	// SenseUnknownLayer refuses a handle that is absent, or I/O through a deleted one.
	SenseUnknownLayer = Sense{IllegalRequest, 0x8000}
	// SenseLayerConflict refuses a command that contradicts the unit's layer table. The unit logs the cause.
	SenseLayerConflict = Sense{IllegalRequest, 0x8001}
	// SenseLayerCopyIncomplete ends a COPY CHANGES that has taken long. Its repetition continues it.
	SenseLayerCopyIncomplete = Sense{IllegalRequest, 0x8002}
)

// LayerCommand is the decoded form of an OpLayerIn or OpLayerOut.
type LayerCommand struct {
	Action LayerAction
	// Handle is the layer of REMOVE LAYER, COPY HOME, COPY CHANGES and COMPARE LAYERS, and the lowest handle of GET LAYERS.
	Handle      base.LayerHandle
	OtherHandle base.LayerHandle // Of COMPARE LAYERS.
	// Ranges are whole blocks, without a handle. COMPARE LAYERS and FIND ZEROS have exactly one.
	Ranges []base.DeviceRange
	Rows   []base.LayerRow // Of SET LAYERS.
}

// IsChange reports whether c is an OpLayerOut.
func (c LayerCommand) IsChange() bool { return c.Action >= ActionSetLayers }

func (c LayerCommand) hasRangeInCDB() bool {
	return c.Action == ActionCompareLayers || c.Action == ActionFindZeros
}

// Encode returns the CDB and the parameter list of c.
func (c LayerCommand) Encode() (cdb CDB, parameters []byte) {
	for _, row := range c.Rows {
		parameters = appendLayerRow(parameters, row)
	}
	opcode, offset, length := OpLayerIn, base.DeviceOffset(0), uint64(0)
	if c.hasRangeInCDB() {
		offset, length = c.Ranges[0].Start, c.Ranges[0].Length()/base.BlockSize
	} else if c.IsChange() {
		for _, extent := range c.Ranges {
			parameters = appendUint64s(parameters, uint64(extent.Start), uint64(extent.End))
		}
		opcode, length = OpLayerOut, uint64(len(parameters))
	}
	binary.BigEndian.PutUint64(cdb[8:], uint64(c.OtherHandle)<<24|length)
	binary.BigEndian.PutUint64(cdb[2:], uint64(c.Handle.GetAddress(offset)))
	cdb[0], cdb[1] = byte(opcode), byte(c.Action)
	return cdb, parameters
}

// DecodeLayerCommand validates a command for a unit of unitSize bytes. Its error is a *StatusError.
func DecodeLayerCommand(cdb *CDB, parameters []byte, unitSize uint64) (c LayerCommand, err error) {
	const fieldMask = 1<<24 - 1
	fields := binary.BigEndian.Uint64(cdb[8:])
	handle, offset := base.SplitAddress(base.DeviceOffset(binary.BigEndian.Uint64(cdb[2:])))
	c = LayerCommand{Action: LayerAction(cdb[1]), Handle: handle, OtherHandle: base.LayerHandle(fields >> 24 & fieldMask)}
	length, itemSize := fields&fieldMask, uint64(layerRangeSize)
	if c.Action == ActionSetLayers {
		itemSize = layerRowSize
	}
	switch {
	case c.Action > ActionCopyChanges || c.IsChange() != (cdb.Opcode() == OpLayerOut) || max(c.Handle, c.OtherHandle) > base.MaxLayerHandle:
		return c, SenseInvalidFieldInCDB.Err()
	case c.hasRangeInCDB():
		c.Ranges = []base.DeviceRange{base.NewRange(offset, length*base.BlockSize)}
	case !c.IsChange():
	case length > uint64(len(parameters)) || length%itemSize != 0 || length/itemSize > MaxLayerRowCount:
		return c, SenseParameterListLengthError.Err()
	case c.Action == ActionSetLayers:
		c.Rows = parseLayerRows(parameters[:length])
	default:
		for item := range slices.Chunk(parameters[:length], layerRangeSize) {
			start, end := binary.BigEndian.Uint64(item), binary.BigEndian.Uint64(item[8:])
			c.Ranges = append(c.Ranges, base.DeviceRange{Start: base.DeviceOffset(start), End: base.DeviceOffset(end)})
		}
	}
	return c, checkLayerRanges(c.Ranges, unitSize)
}

func checkLayerRanges(ranges []base.DeviceRange, unitSize uint64) error {
	var regionCount uint64
	for _, extent := range ranges {
		if uint64(extent.End) > unitSize {
			return SenseLBAOutOfRange.Err()
		}
		regionCount += countRegions(extent)
		if extent.IsEmpty() || (extent.Start|extent.End)%base.BlockSize != 0 || regionCount > MaxLayerRegionCount {
			return SenseInvalidFieldInParameterList.Err()
		}
	}
	return nil
}

func countRegions(extent base.DeviceRange) uint64 {
	return uint64((extent.End-1)/base.LayerRegionSize-extent.Start/base.LayerRegionSize) + 1
}

// BatchLayerRanges splits ranges into lists that each fit one command. It omits empty ranges.
func BatchLayerRanges(ranges []base.DeviceRange) (batches [][]base.DeviceRange) {
	var availableCount uint64
	for _, extent := range ranges {
		for !extent.IsEmpty() {
			if availableCount == 0 {
				batches, availableCount = append(batches, nil), MaxLayerRegionCount
			}
			part := extent.Intersect(base.NewRange(extent.Start&^(base.LayerRegionSize-1), availableCount*base.LayerRegionSize))
			batches[len(batches)-1] = append(batches[len(batches)-1], part)
			availableCount -= countRegions(part)
			extent.Start = part.End
		}
	}
	return batches
}

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

func appendLayerRow(buffer []byte, row base.LayerRow) []byte {
	handles := uint64(row.Handle)<<32 | uint64(row.Parent)
	return appendUint64s(buffer, handles, uint64(row.File), row.Generation, uint64(row.State), row.PageCount, row.BlockCount)
}

func parseLayerRows(data []byte) (rows []base.LayerRow) {
	order := binary.BigEndian
	for item := range slices.Chunk(data, layerRowSize) {
		rows = append(rows, base.LayerRow{
			Handle: base.LayerHandle(order.Uint32(item)), Parent: base.LayerHandle(order.Uint32(item[4:])),
			File: base.FileID(order.Uint64(item[8:])), Generation: order.Uint64(item[16:]), State: base.LayerState(item[31]),
			PageCount: order.Uint64(item[32:]), BlockCount: order.Uint64(item[40:]),
		})
	}
	return rows
}

// EncodeLayerTable returns the reply to GET LAYERS, with the first MaxLayerRowCount of rows.
func EncodeLayerTable(usage base.PoolUsage, rows []base.LayerRow) []byte {
	data := appendUint64s(nil, usage.UsedBytes, usage.CapacityBytes)
	for _, row := range rows[:min(len(rows), MaxLayerRowCount)] {
		data = appendLayerRow(data, row)
	}
	return data
}

// ParseLayerTable is the inverse of EncodeLayerTable.
func ParseLayerTable(data []byte) (base.PoolUsage, []base.LayerRow, error) {
	if len(data) < poolUsageSize || (len(data)-poolUsageSize)%layerRowSize != 0 {
		return base.PoolUsage{}, nil, fmt.Errorf("GET LAYERS returned %d bytes, expected %d plus a multiple of %d", len(data), poolUsageSize, layerRowSize)
	}
	usage := base.PoolUsage{UsedBytes: binary.BigEndian.Uint64(data), CapacityBytes: binary.BigEndian.Uint64(data[8:])}
	return usage, parseLayerRows(data[poolUsageSize:]), nil
}

// GetBlockBitmapSize returns the size of the reply to COMPARE LAYERS or FIND ZEROS for extent, in bytes.
func GetBlockBitmapSize(extent base.DeviceRange) int {
	return int(extent.Length()/base.BlockSize+7) / 8
}

// EncodeBlockBitmap returns the reply to COMPARE LAYERS or FIND ZEROS: one bit for each block of extent, set inside runs.
func EncodeBlockBitmap(extent base.DeviceRange, runs []base.DeviceRange) []byte {
	bitmap := make([]byte, GetBlockBitmapSize(extent))
	for _, run := range runs {
		for index := (run.Start - extent.Start) / base.BlockSize; index < (run.End-extent.Start)/base.BlockSize; index++ {
			bitmap[index/8] |= 1 << (index % 8)
		}
	}
	return bitmap
}

// ParseBlockBitmap is the inverse of EncodeBlockBitmap. bitmap must have GetBlockBitmapSize bytes.
func ParseBlockBitmap(extent base.DeviceRange, bitmap []byte) (runs []base.DeviceRange) {
	for index := range extent.Length() / base.BlockSize {
		if bitmap[index/8]&(1<<(index%8)) != 0 {
			runs = append(runs, base.NewRange(extent.Start+base.DeviceOffset(index*base.BlockSize), base.BlockSize))
		}
	}
	return base.MergeRanges(runs)
}
