package transfer

import "io"

// FormatKind says what yields the raw disk inside a file.
type FormatKind int

const (
	// KindDiskImage is a format that qemu-img converts.
	KindDiskImage FormatKind = iota
	// KindCompressed is a compressed stream.
	KindCompressed
	// KindArchive is a collection of files, or a backup that its own tool unpacks.
	KindArchive
)

// Format is a file format that wraps a disk's contents.
type Format struct {
	Name string
	Kind FormatKind

	magicOffset int64 // Negative offsets count from the end of the file.
	magic       string
}

var formats = []Format{
	{"qcow", KindDiskImage, 0, "QFI\xfb\x00\x00\x00\x01"},
	{"qcow2", KindDiskImage, 0, "QFI\xfb"},
	{"qed", KindDiskImage, 0, "QED\x00"},
	{"vmdk", KindDiskImage, 0, "KDMV"},
	{"vmdk", KindDiskImage, 0, "COWD"},
	{"vmdk", KindDiskImage, 0, "# Disk DescriptorFile"},
	{"vdi", KindDiskImage, 64, "\x7f\x10\xda\xbe"},
	{"vhdx", KindDiskImage, 0, "vhdxfile"},
	{"vpc", KindDiskImage, 0, "conectix"},
	{"vpc", KindDiskImage, -512, "conectix"},
	{"parallels", KindDiskImage, 0, "WithoutFreeSpace"},
	{"parallels", KindDiskImage, 0, "WithouFreSpacExt"},
	{"bochs", KindDiskImage, 0, "Bochs Virtual HD Image"},
	{"cloop", KindDiskImage, 0, "#!/bin/sh\n#V2.0 Format"},
	{"dmg", KindDiskImage, -512, "koly\x00\x00\x00\x04"},

	{"gzip", KindCompressed, 0, "\x1f\x8b\x08"},
	{"compress", KindCompressed, 0, "\x1f\x9d\x90"},
	{"bzip2", KindCompressed, 4, "1AY&SY"},
	{"xz", KindCompressed, 0, "\xfd7zXZ\x00"},
	{"lzma", KindCompressed, 0, "\x5d\x00\x00"},
	{"lzip", KindCompressed, 0, "LZIP\x01"},
	{"lzop", KindCompressed, 0, "\x89LZO\x00"},
	{"lz4", KindCompressed, 0, "\x04\x22\x4d\x18"},
	{"lz4", KindCompressed, 0, "\x02\x21\x4c\x18"},
	{"snappy", KindCompressed, 0, "\xff\x06\x00\x00sNaPpY"},
	{"zstd", KindCompressed, 0, "\x28\xb5\x2f\xfd"},
	{"zstd or lz4", KindCompressed, 1, "\x2a\x4d\x18"}, // A skippable frame (RFC 8878 §3.1.2).

	{"tar or OVA", KindArchive, 257, "ustar"},
	{"zip", KindArchive, 0, "PK\x03\x04"},
	{"zip", KindArchive, 0, "PK\x07\x08"},
	{"7z", KindArchive, 0, "7z\xbc\xaf\x27\x1c"},
	{"rar", KindArchive, 0, "Rar!\x1a\x07"},
	{"cpio", KindArchive, 0, "07070"},
	{"WIM", KindArchive, 0, "MSWIM\x00\x00\x00"},
	{"Proxmox VMA", KindArchive, 0, "VMA\x00"},
	{"Ceph RBD export", KindArchive, 0, "rbd image v2\n"},
	{"Ceph RBD export", KindArchive, 0, "rbd diff v"},
	{"Android sparse", KindArchive, 0, "\x3a\xff\x26\xed"},
	{"partclone", KindArchive, 0, "partclone-image"},
}

// DetectFormat returns the format of a file of size bytes, and false if it is a raw disk.
func DetectFormat(file io.ReaderAt, size int64) (Format, bool) {
	for _, format := range formats {
		offset, actual := format.magicOffset, make([]byte, len(format.magic))
		if offset < 0 {
			offset += size
		}
		count, _ := file.ReadAt(actual, offset) // The copy reports a read error.
		if string(actual[:count]) == format.magic {
			return format, true
		}
	}
	return Format{}, false
}
