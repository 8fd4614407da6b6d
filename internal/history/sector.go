package history

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/crctrailer"
)

type (
	// ImageID identifies an image among all that were ever stored on the same units.
	ImageID uint64
	// Epoch numbers the attachments of one image from 1, in the order of their opening.
	Epoch uint32
	// WriteID orders the writes of one image: by Epoch, then by issue. Zero precedes all.
	WriteID uint64
)

const sequenceBitCount = 40

// firstWrite returns the lower bound of the WriteIDs of epoch e.
func (e Epoch) firstWrite() WriteID { return WriteID(e) << sequenceBitCount }

// Epoch returns the attachment that issued id.
func (id WriteID) Epoch() Epoch { return Epoch(id >> sequenceBitCount) }

func (id WriteID) String() string {
	return fmt.Sprintf("%d.%d", id.Epoch(), uint64(id-id.Epoch().firstWrite()))
}

func (id ImageID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// identitySize is the length of the prefix of a sector that encodes its identity.
const identitySize = 32

type sector = [base.SectorSize]byte

// identity determines all 512 bytes of a sector: a hash of the three fields,
// the fields masked by that hash, a pseudorandom body that depends on it, and a CRC trailer.
// No part is compressible or repeats in another sector, but all sectors, and so all blocks, have one CRC-32C.
type identity struct {
	image  ImageID
	offset base.FileOffset
	write  WriteID
}

// The constants of the wyrand generator.
const (
	mixIncrement = 0xa0761d6478bd642f
	mixMask      = 0xe7037ed1a0b428db
)

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, value^mixMask)
	return high ^ low
}

func (id identity) computeHash() uint64 {
	return mixBits(mixBits(mixBits(uint64(id.image)+mixIncrement)+uint64(id.write)) + uint64(id.offset))
}

// bodyPattern is 60 fixed pseudorandom words. Adding the sector's hash to each
// costs a third of generating a stream.
var bodyPattern = func() (pattern [(base.SectorSize - identitySize) / 32][4]uint64) {
	for index := range len(pattern) * 4 {
		pattern[index/4][index%4] = mixBits(uint64(index+1) * mixIncrement)
	}
	return pattern
}()

func (id identity) fillSector(data *sector) {
	hash := id.computeHash()
	putWords(data[:], hash, uint64(id.image)^mixBits(hash+1), uint64(id.offset)^mixBits(hash+2), uint64(id.write)^mixBits(hash+3))
	for index := range bodyPattern {
		words := &bodyPattern[index]
		putWords(data[identitySize+32*index:], words[0]+hash, words[1]+hash, words[2]+hash, words[3]+hash)
	}
	crctrailer.SetTrailer(data[:])
}

func putWords(data []byte, first, second, third, fourth uint64) {
	words := (*[32]byte)(data)
	binary.LittleEndian.PutUint64(words[0:], first)
	binary.LittleEndian.PutUint64(words[8:], second)
	binary.LittleEndian.PutUint64(words[16:], third)
	binary.LittleEndian.PutUint64(words[24:], fourth)
}

// parseIdentity decodes the start of a sector. It returns false for other data.
func parseIdentity(prefix []byte) (identity, bool) {
	if len(prefix) < identitySize {
		return identity{}, false
	}
	hash := binary.LittleEndian.Uint64(prefix)
	id := identity{
		image:  ImageID(binary.LittleEndian.Uint64(prefix[8:]) ^ mixBits(hash+1)),
		offset: base.FileOffset(binary.LittleEndian.Uint64(prefix[16:]) ^ mixBits(hash+2)),
		write:  WriteID(binary.LittleEndian.Uint64(prefix[24:]) ^ mixBits(hash+3)),
	}
	return id, id.computeHash() == hash
}

// HashAttachment returns a hash of the attachment that wrote the first sector of data, or 0 for other data.
func HashAttachment(data []byte) uint64 {
	id, ok := parseIdentity(data)
	if !ok {
		return 0
	}
	return identity{image: id.image, write: id.write.Epoch().firstWrite()}.computeHash()
}

// identifyWrite returns the write that produced data, or zero if data is all
// zeros. It fails unless data is an intact sector of image at offset.
func identifyWrite(data *sector, image ImageID, offset base.FileOffset) (WriteID, error) {
	var expected sector
	if *data == expected {
		return 0, nil
	}
	id, ok := parseIdentity(data[:])
	if !ok {
		return 0, fmt.Errorf("read data that no client wrote, starting with %q", data[:identitySize])
	}
	if id.image != image || id.offset != offset {
		return 0, fmt.Errorf("read write %v to offset %d of image %v", id.write, id.offset, id.image)
	}
	if id.fillSector(&expected); *data != expected {
		return 0, fmt.Errorf("read a corrupt sector of write %v", id.write)
	}
	return id.write, nil
}
