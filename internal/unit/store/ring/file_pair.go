package ring

import (
	"errors"

	"golang.org/x/sys/unix"
)

// filePair is the two copies of a file of pages.
type filePair [2]deviceFile

// openFilePair creates or extends a missing or short copy. Its pages are not current, so they are restored like damaged ones.
func openFilePair(source device, names [2]string, size int64) (pair filePair, err error) {
	for index := 0; index < len(pair) && err == nil; index++ {
		pair[index], err = openSparseFile(source, names[index], unix.O_CREAT, size)
	}
	if err != nil {
		return filePair{}, errors.Join(err, pair.close())
	}
	return pair, nil
}

// openSparseFile durably extends the file to size.
func openSparseFile(source device, name string, flags int, size int64) (deviceFile, error) {
	file, err := source.openFile(name, flags, size)
	if err != nil {
		return nil, err
	}
	if actualSize, _ := file.measureSize(); actualSize < size {
		if err = errors.Join(file.truncate(size), file.sync(), source.syncDirectory()); err != nil {
			return nil, errors.Join(err, file.close())
		}
	}
	return file, nil
}

// pageCopies are both copies of a page as the disk has them. One that cannot be read has a filler.
type pageCopies struct {
	contents  [2][]byte
	readError error
}

// readCopies reads the pages at offsets, which ascend, in one batch that bypasses the page cache.
func (p filePair) readCopies(source device, offsets ...int64) []pageCopies {
	pages, buffer := make([]pageCopies, len(offsets)), newAlignedBuffer(len(p)*len(offsets)*blockSize)
	var reads []transfer
	for copyIndex, file := range p {
		for index, offset := range offsets {
			pages[index].contents[copyIndex] = sliceBlock(buffer, copyIndex*len(offsets)+index)
			reads = appendTransfer(reads, transfer{file: file, offset: offset, buffer: pages[index].contents[copyIndex]})
		}
	}
	for _, failed := range readWithRetry(source, reads) {
		for index, offset := range offsets {
			if offset == failed.offset {
				pages[index].readError = failed.err
			}
		}
	}
	return pages
}

// writePage writes both copies through the page cache, even if the first fails.
func (p filePair) writePage(page []byte, offset int64) error {
	return errors.Join(p[0].writeAt(page, offset), p[1].writeAt(page, offset))
}

func (p filePair) allocatePage(offset int64) error {
	return errors.Join(p[0].allocate(offset, blockSize), p[1].allocate(offset, blockSize))
}

func (p filePair) close() error { return closeFiles(p[:]...) }
