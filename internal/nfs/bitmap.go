package nfs

import (
	"iter"
	"math/bits"
	"slices"
)

// Bitmap is bitmap4: a set of attribute or notification numbers (RFC 8881 §3.3.7).
type Bitmap []uint32

// NewBitmap returns the set of numbers.
func NewBitmap(numbers ...int) Bitmap {
	var bitmap Bitmap
	for _, number := range numbers {
		bitmap.Add(number)
	}
	return bitmap
}

// Add inserts number into b.
func (b *Bitmap) Add(number int) {
	for len(*b) <= number/32 {
		*b = append(*b, 0)
	}
	(*b)[number/32] |= 1 << (number % 32)
}

// Contains reports whether number is in b.
func (b Bitmap) Contains(number int) bool {
	return number/32 < len(b) && b[number/32]&(1<<(number%32)) != 0
}

// All yields the members of b in ascending order, which is the order of attribute values.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(32*index + bits.TrailingZeros32(word)) {
					return
				}
			}
		}
	}
}

// Intersect returns the members common to b and other.
func (b Bitmap) Intersect(other Bitmap) Bitmap {
	common := make(Bitmap, min(len(b), len(other)))
	for index := range common {
		common[index] = b[index] & other[index]
	}
	return common
}

// Union returns the members of b and those of other.
func (b Bitmap) Union(other Bitmap) Bitmap {
	return NewBitmap(slices.AppendSeq(slices.Collect(b.All()), other.All())...)
}
