// Package layertest has a naive layer.Volume, which tests compare with the real one.
package layertest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// version is what one layer wrote to one block. Without data, the layer owns the block at home.
type version struct{ data []byte }

type referenceLayer struct {
	row    base.LayerRow
	blocks map[base.DeviceOffset]*version
}

// Reference keeps each layer's own blocks in memory, and searches the ancestors at every read. Only home is on the device.
type Reference struct {
	mutex  sync.Mutex
	home   layer.Device
	size   uint64
	layers map[base.LayerHandle]*referenceLayer
}

var _ layer.Volume = (*Reference)(nil)

// NewReference returns a volume without layers.
func NewReference(options layer.Options) *Reference {
	return &Reference{home: options.Device, size: options.UnitSize, layers: map[base.LayerHandle]*referenceLayer{}}
}

func (r *Reference) lock() (unlock func()) {
	r.mutex.Lock()
	return r.mutex.Unlock
}

func listBlocks(ranges ...base.DeviceRange) (blocks []base.DeviceOffset) {
	for _, extent := range ranges {
		for block := extent.Start &^ (base.BlockSize - 1); block < extent.End; block += base.BlockSize {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

func (r *Reference) checkHandle(handle base.LayerHandle) error {
	if l := r.layers[handle]; l == nil || l.row.State == base.LayerDeleted {
		return fmt.Errorf("%w: handle %d", layer.ErrUnknownLayer, handle)
	}
	return nil
}

// findVersion returns nil for a block that is read from home.
func (r *Reference) findVersion(handle base.LayerHandle, block base.DeviceOffset) *version {
	for l := r.layers[handle]; l != nil; l = r.layers[l.row.Parent] {
		if found := l.blocks[block]; found != nil {
			if found.data == nil {
				break
			}
			return found
		}
	}
	return nil
}

// visitBlocks calls visit with the content of each block of addresses, and the part of it inside addresses.
func (r *Reference) visitBlocks(addresses base.DeviceRange, visit func(l *referenceLayer, block base.DeviceOffset, content, part []byte) error) error {
	defer r.lock()()
	handle, extent := base.SplitRange(addresses)
	if err := r.checkHandle(handle); err != nil {
		return err
	}
	for _, block := range listBlocks(extent) {
		content := make([]byte, base.BlockSize)
		if found := r.findVersion(handle, block); found != nil {
			copy(content, found.data)
		} else if err := r.home.Read(content, block); err != nil {
			return err
		}
		part := extent.Intersect(base.NewRange(block, base.BlockSize))
		if err := visit(r.layers[handle], block, content, content[part.Start-block:part.End-block]); err != nil {
			return err
		}
	}
	return nil
}

// Read implements layer.Volume.
func (r *Reference) Read(buffer []byte, address base.DeviceOffset) error {
	return r.visitBlocks(base.NewRange(address, uint64(len(buffer))), func(_ *referenceLayer, _ base.DeviceOffset, _, part []byte) error {
		buffer = buffer[copy(buffer, part):]
		return nil
	})
}

// Write implements layer.Volume.
func (r *Reference) Write(data []byte, address base.DeviceOffset) error {
	return r.visitBlocks(base.NewRange(address, uint64(len(data))), func(l *referenceLayer, block base.DeviceOffset, content, part []byte) error {
		data = data[copy(part, data):]
		if own := l.blocks[block]; own != nil && own.data == nil {
			return r.writeHome(content, block)
		}
		l.blocks[block] = &version{content}
		return nil
	})
}

func (r *Reference) writeHome(content []byte, block base.DeviceOffset) error {
	if isZero(content) {
		return r.home.Deallocate(base.NewRange(block, base.BlockSize))
	}
	return r.home.Write(content, block)
}

// Deallocate implements layer.Volume.
func (r *Reference) Deallocate(addresses base.DeviceRange) error {
	return r.Write(make([]byte, addresses.Length()), addresses.Start)
}

// AllocationStatus implements layer.Volume.
func (r *Reference) AllocationStatus(addresses base.DeviceRange) (store.Allocation, error) {
	buffer := make([]byte, min(addresses.Length(), base.BlockSize-uint64(addresses.Start%base.BlockSize)))
	err := r.Read(buffer, addresses.Start)
	return store.Allocation{Length: uint64(len(buffer)), IsAllocated: !isZero(buffer)}, err
}

// Reset implements layer.Volume.
func (r *Reference) Reset(extent base.DeviceRange) error {
	defer r.lock()()
	for _, l := range r.layers {
		maps.DeleteFunc(l.blocks, func(block base.DeviceOffset, _ *version) bool {
			return extent.Covers(base.NewRange(block, base.BlockSize))
		})
	}
	return r.home.Deallocate(extent)
}

func (r *Reference) listChildren(parent base.LayerHandle) []*referenceLayer {
	return slices.DeleteFunc(slices.Collect(maps.Values(r.layers)), func(l *referenceLayer) bool { return l.row.Parent != parent })
}

// SetLayers implements layer.Volume. It does not check a change of parent.
func (r *Reference) SetLayers(rows []base.LayerRow) error {
	defer r.lock()()
	for _, row := range rows {
		switch l := r.layers[row.Handle]; {
		case l == nil && row.State == base.LayerAbsent:
		case l != nil && (l.row.File != row.File || l.row.Generation != row.Generation),
			row.State == base.LayerAbsent && len(l.blocks) > 0,
			row.State != base.LayerAbsent && row.Parent != base.PlainHandle && r.layers[row.Parent] == nil:
			return fmt.Errorf("%w: row %+v", layer.ErrConflict, row)
		case row.State == base.LayerAbsent:
			for _, child := range r.listChildren(row.Handle) {
				child.row.Parent = l.row.Parent
			}
			delete(r.layers, row.Handle)
		case l == nil:
			r.layers[row.Handle] = &referenceLayer{row, map[base.DeviceOffset]*version{}}
		default:
			l.row = row
		}
	}
	return nil
}

// GetLayers implements layer.Volume. The usage omits map pages.
func (r *Reference) GetLayers(first base.LayerHandle, maxCount int) (usage base.PoolUsage, rows []base.LayerRow, err error) {
	defer r.lock()()
	usage.CapacityBytes = r.size
	for _, handle := range slices.Sorted(maps.Keys(r.layers)) {
		row, regions := r.layers[handle].row, map[base.DeviceOffset]bool{}
		row.BlockCount = 0
		for block, own := range r.layers[handle].blocks {
			if regions[block/base.LayerRegionSize] = true; !isZero(own.data) {
				row.BlockCount++
			}
		}
		row.PageCount = uint64(len(regions))
		usage.UsedBytes += row.BlockCount * base.BlockSize
		if handle >= first && len(rows) < maxCount {
			rows = append(rows, row)
		}
	}
	return usage, rows, nil
}

// RemoveLayer implements layer.Volume.
func (r *Reference) RemoveLayer(handle base.LayerHandle, ranges []base.DeviceRange, _ layer.AbortCheck) error {
	defer r.lock()()
	removed, children := r.layers[handle], r.listChildren(handle)
	if removed == nil {
		return nil
	}
	if removed.row.State != base.LayerDeleted || len(children) > 1 {
		return fmt.Errorf("%w: layer %d has state %d and %d children", layer.ErrConflict, handle, removed.row.State, len(children))
	}
	for block, own := range removed.blocks {
		if slices.ContainsFunc(ranges, base.NewRange(block&^(base.LayerRegionSize-1), base.LayerRegionSize).Overlaps) {
			if len(children) == 1 && children[0].blocks[block] == nil {
				children[0].blocks[block] = own
			}
			delete(removed.blocks, block)
		}
	}
	return nil
}

// CopyHome implements layer.Volume.
func (r *Reference) CopyHome(handle base.LayerHandle, ranges []base.DeviceRange, _ layer.AbortCheck) error {
	defer r.lock()()
	return r.copyBlocks(handle, listBlocks(ranges...))
}

// CopyChanges implements layer.Volume.
func (r *Reference) CopyChanges(handle base.LayerHandle, ranges []base.DeviceRange, _ layer.AbortCheck) error {
	defer r.lock()()
	return r.copyBlocks(handle, slices.DeleteFunc(listBlocks(ranges...), func(block base.DeviceOffset) bool { return r.findVersion(handle, block) == nil }))
}

func (r *Reference) copyBlocks(handle base.LayerHandle, blocks []base.DeviceOffset) error {
	if err := r.checkHandle(handle); err != nil {
		return err
	}
	for _, block := range blocks {
		if found := r.findVersion(handle, block); found != nil {
			if found != r.layers[handle].blocks[block] {
				return fmt.Errorf("%w: layer %d inherits offset %d", layer.ErrConflict, handle, block)
			}
			if err := r.writeHome(found.data, block); err != nil {
				return err
			}
		}
		r.layers[handle].blocks[block] = new(version)
	}
	return nil
}

// CompareLayers implements layer.Volume.
func (r *Reference) CompareLayers(a, b base.LayerHandle, extent base.DeviceRange, _ layer.AbortCheck) (runs []base.DeviceRange, err error) {
	defer r.lock()()
	for _, handle := range []base.LayerHandle{a, b} {
		if err := r.checkHandle(handle); err != nil && handle != base.PlainHandle {
			return nil, err
		}
	}
	for _, block := range listBlocks(extent) {
		if r.findVersion(a, block) != r.findVersion(b, block) {
			runs = append(runs, base.NewRange(block, base.BlockSize))
		}
	}
	return base.MergeRanges(runs), nil
}

// FindZeros implements layer.Volume.
func (r *Reference) FindZeros(extent base.DeviceRange, _ layer.AbortCheck) (runs []base.DeviceRange, err error) {
	defer r.lock()()
	for _, block := range listBlocks(extent) {
		allocation, err := r.home.AllocationStatus(base.NewRange(block, base.BlockSize))
		if err != nil {
			return nil, err
		}
		for _, l := range r.layers {
			allocation.IsAllocated = allocation.IsAllocated || l.blocks[block] != nil && !isZero(l.blocks[block].data)
		}
		if !allocation.IsAllocated {
			runs = append(runs, base.NewRange(block, base.BlockSize))
		}
	}
	return base.MergeRanges(runs), nil
}

// GetStatistics implements layer.Volume.
func (r *Reference) GetStatistics() layer.Statistics {
	usage, rows, _ := r.GetLayers(base.PlainHandle, int(base.MaxLayerHandle))
	return layer.Statistics{Pool: usage, LayerCount: uint64(len(rows))}
}

// Recover implements layer.Volume.
func (*Reference) Recover() error { return nil }

// TryRead implements layer.Volume.
func (*Reference) TryRead([]byte, base.DeviceOffset) bool { return false }

// PreparePlainWrite implements layer.Volume.
func (*Reference) PreparePlainWrite(base.DeviceRange) error { return nil }

// WriteJournal implements layer.Volume.
func (*Reference) WriteJournal() error { return nil }

// Check implements layer.Volume.
func (*Reference) Check(layer.AbortCheck) ([]string, error) { return nil, nil }

// Close implements layer.Volume.
func (*Reference) Close() {}
