package transfer

import "io"

// Format is a file format that wraps a disk's contents.
type Format struct {
	Name string
	// IsCompression distinguishes a compressed stream from a format that qemu-img reads.
	IsCompression bool

	magicOffset int64 // Negative offsets count from the end of the file.
	magic       string
}

var formats = []Format{
	{"qcow2", false, 0, "QFI\xfb"},
	{"qed", false, 0, "QED\x00"},
	{"vmdk", false, 0, "KDMV"},
	{"vmdk", false, 0, "# Disk DescriptorFile"},
	{"vdi", false, 64, "\x7f\x10\xda\xbe"},
	{"vhdx", false, 0, "vhdxfile"},
	{"vpc", false, -512, "conectix"},
	{"gzip", true, 0, "\x1f\x8b\x08"},
	{"xz", true, 0, "\xfd7zXZ\x00"},
	{"zstd", true, 0, "\x28\xb5\x2f\xfd"},
}

// DetectFormat returns the format of a file of size bytes, and false if it is a raw disk.
func DetectFormat(file io.ReaderAt, size int64) (Format, bool) {
	for _, format := range formats {
		offset, actual := format.magicOffset, make([]byte, len(format.magic))
		if offset < 0 {
			offset += size
		}
		if count, _ := file.ReadAt(actual, offset); string(actual[:count]) == format.magic {
			return format, true
		}
	}
	return Format{}, false
}
