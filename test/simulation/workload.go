package simulation

import (
	"errors"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
)

const operationInterval = 120 * time.Millisecond

// handle is an open file.
type handle struct {
	file       base.FileID
	attachment base.AttachmentID
	// viewTime is when it was opened. A destination has no view of its own until it writes.
	viewTime time.Duration
}

// target is the block that an operation addresses, and the requester that it uses.
type target struct {
	blockAddress
	requester metadata.Requester
}

func (c *client) runWorkload(t *task) {
	c.task = t
	t.retry(c.connect)
	for ; !c.isStopping; t.sleep(c.drawDuration(operationInterval)) {
		name, index := drawElement(c.simulation, fileNames), c.random.IntN(1+c.random.IntN(blocksPerFile))
		switch percentile := c.random.IntN(100); {
		case percentile < 3:
			c.endUser(name)
		case percentile < 30:
			c.readCachedHoles()
		case percentile < 60:
			c.readBlock(name, index)
		case percentile < 92:
			c.writeBlock(name, index, false)
		default:
			c.writeBlock(name, index, true)
		}
	}
	for _, name := range fileNames {
		for index := range blocksPerFile {
			c.readBlock(name, index)
		}
	}
	for c.host.hasFinished = true; ; t.sleep(operationInterval) {
		c.returnRecalledLayouts()
	}
}

// runOperation repeats attempt on one block of one file until it succeeds, or the handle fails permanently.
func (c *client) runOperation(name string, index int, attempt func(target) error) {
	var opened handle
	startTime := c.now
	c.task.retry(func() error {
		if c.checker.isBeforeRestore(startTime) {
			return nil // A client repeats nothing in a restored history.
		}
		current, err := c.openFile(name)
		if err == nil && opened.file != 0 && (opened.file != current.file || opened.attachment != current.attachment) {
			return nil // The file has been deleted and created again.
		}
		if err == nil {
			opened = current
			block := target{blockAddress{opened.file, index}, metadata.Requester{Client: c.id, Attachment: opened.attachment}}
			err = attempt(block)
			if errors.Is(err, metadata.ErrMembersUnknown) {
				err = errors.Join(err, c.takeImage(block))
			}
		}
		if isRefusal(err) {
			c.record("handle failed", c.name, name, err)
			c.endUser(name)
			return nil
		}
		c.recoverFrom(err)
		return err
	})
}

func (c *client) openFile(name string) (handle, error) {
	if opened, found := c.handles[name]; found {
		return opened, nil
	}
	result, err := sendCommand(c, 0, metadata.OpenFile{Client: c.id, Owner: name, Access: metadata.ShareBoth, Directory: metadata.RootID, Name: name})
	opened := handle{file: result.File.ID}
	if err == nil && result.File.IsImage {
		opened, err = c.attachImage(name, opened.file)
	}
	if err == nil {
		c.handles[name] = opened
	}
	return opened, err
}

// getExtent returns the block's extent from the layout cache, or else from a new layout.
func (c *client) getExtent(block target, mode base.IOMode) (base.Extent, error) {
	extent, found := c.extents[block.blockAddress]
	if found && (mode == base.IOModeRead || extent.State == base.ReadWriteData || extent.State == base.InvalidData) {
		return extent, nil
	}
	required := block.getRange()
	window := base.NewRange(required.Start, uint64(1+c.random.IntN(blocksPerFile-block.index))*base.BlockSize)
	grant, err := sendCommand(c, block.file, metadata.GetLayout{Requester: block.requester, File: block.file, Mode: mode, Required: required, Range: window})
	for _, granted := range grant.Extents {
		for index := range blocksPerFile {
			if address := (blockAddress{block.file, index}); granted.Range.Covers(address.getRange()) {
				c.extents[address] = granted.Clip(address.getRange())
			}
		}
	}
	return c.extents[block.blockAddress], err
}

func (c *client) readBlock(name string, index int) {
	c.runOperation(name, index, func(block target) error {
		startTime := c.now
		data, err := c.readDirect(block)
		if _, hasWriter := errors.AsType[*metadata.ConflictError](err); hasWriter {
			c.record("mediated read")
			data, err = callLeader(c, func(l *leader, t *task) (*write, error) { return l.readBlock(t, block.blockAddress) })
		}
		if err == nil {
			c.checker.checkRead(c.name, block.blockAddress, startTime, data)
		}
		if !errors.Is(err, metadata.ErrFenced) && c.drawChance(0.7) {
			c.returnRecalledLayouts()
		}
		return err
	})
}

// readCachedHoles makes the reads that a fenced host is most likely to get wrong.
func (c *client) readCachedHoles() {
	for _, name := range fileNames {
		for index := range blocksPerFile {
			if readsAsZeros(c.extents[blockAddress{c.handles[name].file, index}]) {
				c.readBlock(name, index)
			}
		}
	}
}

func readsAsZeros(extent base.Extent) bool {
	return extent.State == base.NoneData || extent.State == base.InvalidData
}

func (c *client) readDirect(block target) (data *write, err error) {
	extent, err := c.getExtent(block, base.IOModeRead)
	isZero := readsAsZeros(extent)
	if err != nil || isZero && c.DisabledProtection == mutation.ConfirmLocalReads {
		return nil, err
	}
	// For a hole, the command only proves that the key is live (safety rule 12).
	err = c.useUnit(extent.Unit, func(i *initiator) (err error) {
		data, err = i.readBlock(c.task, extent.Storage)
		return err
	})
	if isZero {
		return nil, err
	}
	return data, err
}

// writeBlock writes or discards a block, and syncs it.
func (c *client) writeBlock(name string, index int, isDiscard bool) {
	var data *write
	var sentKey base.Key // The first key under which data may have landed.
	// Only a later request on the slot settles a mediated write, so there is no way back to a cached layout.
	isMediated := c.drawChance(0.15)
	c.runOperation(name, index, func(block target) (err error) {
		if data == nil {
			data = c.checker.beginWrite(c.name, block, isDiscard)
		}
		if sentKey == 0 { // A range is synced before it is returned.
			c.returnRecalledLayouts()
		}
		block.requester.Resume = sentKey != 0 && sentKey != c.key
		switch isMediated = isMediated || sentKey != 0 && c.drawChance(0.1); {
		case isDiscard:
			c.forgetExtents(block.file, block.getRange())
			_, err = sendCommand(c, block.file, metadata.Deallocate{Requester: block.requester, File: block.file, Range: block.getRange()})
		case isMediated:
			err = c.writeMediated(block, data)
		default:
			err = c.writeDirect(block, data, &sentKey)
		}
		if err == nil {
			if block.requester.Attachment != 0 {
				c.checker.checkView(data, c.handles[name].viewTime)
			}
			c.checker.recordSave(data, block.requester.Resume)
			c.host.lastSaveTime = c.now
		}
		return err
	})
}

func (c *client) writeDirect(block target, data *write, sentKey *base.Key) error {
	extent, err := c.getExtent(block, base.IOModeReadWrite)
	if err != nil {
		return err
	}
	err = c.useUnit(extent.Unit, func(i *initiator) error {
		if *sentKey == 0 {
			*sentKey = c.key
		}
		return i.writeAndFlush(c.task, extent.StorageRange(), data)
	})
	if err != nil || extent.State != base.InvalidData {
		return err
	}
	_, err = sendCommand(c, 0, metadata.CommitLayout{Client: c.id, File: block.file, Ranges: []base.FileRange{extent.Range}})
	if err == nil {
		extent.State = base.ReadWriteData
		c.extents[block.blockAddress] = extent
	}
	return err
}

func (c *client) writeMediated(block target, data *write) error {
	c.record("mediated write")
	c.forgetExtents(block.file, block.getRange())
	request := c.getNextRequest()
	command := metadata.PrepareWrite{Requester: block.requester, File: block.file, Range: block.getRange()}
	_, err := callLeader(c, func(l *leader, t *task) (struct{}, error) { return struct{}{}, l.writeBlock(t, request, command, data) })
	return err
}
