package ring

import "bytes"

func dropBlock(durable, _ *[blockSize]byte) *[blockSize]byte { return durable }

func destroyBlock(_, _ *[blockSize]byte) *[blockSize]byte { return &[blockSize]byte{1} }

// callBeforeSync replaces the hook of the disk.
func (d *SimulatedDisk) callBeforeSync(hook func(fileName string)) {
	d.SetAccessHook(func(access SimulatedAccess) error {
		if access.Kind == AccessSync {
			hook(access.FileName)
		}
		return nil
	})
}

// copyBlock returns the content of one block of a file.
func (d *SimulatedDisk) copyBlock(name string, index int64) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if block := d.files[name].cached[index]; block != nil {
		return bytes.Clone(block[:])
	}
	return make([]byte, blockSize)
}

// damageBlock durably changes one block of a file.
func (d *SimulatedDisk) damageBlock(name string, index int64, damage func(block []byte)) {
	damaged := d.copyBlock(name, index)
	damage(damaged)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[name].cached[index] = (*[blockSize]byte)(damaged)
	delete(d.files[name].durable, index)
}
