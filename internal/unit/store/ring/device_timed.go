package ring

// timedDevice reports each access that can wait for a disk to Options.BeginAccess.
type timedDevice struct {
	device
	beginAccess func() (endAccess func())
}

type timedFile struct {
	deviceFile
	beginAccess func() (endAccess func())
}

func (d timedDevice) openFile(name string, flags int, maxSize int64) (deviceFile, error) {
	defer d.beginAccess()()
	file, err := d.device.openFile(name, flags, maxSize)
	if err != nil {
		return nil, err
	}
	return &timedFile{file, d.beginAccess}, nil
}

func (d timedDevice) readBatch(transfers []transfer) {
	defer d.beginAccess()()
	d.device.readBatch(transfers)
}

func (d timedDevice) writeBatch(transfers []transfer) {
	defer d.beginAccess()()
	d.device.writeBatch(transfers)
}

func (d timedDevice) syncDirectory() error {
	defer d.beginAccess()()
	return d.device.syncDirectory()
}

func (f *timedFile) readAt(buffer []byte, offset int64) error {
	defer f.beginAccess()()
	return f.deviceFile.readAt(buffer, offset)
}

func (f *timedFile) writeAt(data []byte, offset int64) error {
	defer f.beginAccess()()
	return f.deviceFile.writeAt(data, offset)
}

func (f *timedFile) writeBack() error {
	defer f.beginAccess()()
	return f.deviceFile.writeBack()
}

func (f *timedFile) allocate(offset, length int64) error {
	defer f.beginAccess()()
	return f.deviceFile.allocate(offset, length)
}

func (f *timedFile) punchHole(offset, length int64) error {
	defer f.beginAccess()()
	return f.deviceFile.punchHole(offset, length)
}

func (f *timedFile) truncate(size int64) error {
	defer f.beginAccess()()
	return f.deviceFile.truncate(size)
}

func (f *timedFile) sync() error {
	defer f.beginAccess()()
	return f.deviceFile.sync()
}
