package ring

import (
	"math/bits"
	"slices"

	"github.com/fencefs/fencefs/internal/datahash"
)

// maxTrialCount bounds a search to about half a second. It covers any 3 damaged blocks, and any number if at most 53 blocks differ.
const maxTrialCount = 1 << 21

// maxMixedTrialCount is lower, because each read of a lost entry repeats that search. It covers 44 blocks, which is more than one sector has.
const maxMixedTrialCount = 1 << 12

// candidateChecksums are those of a region if all of its lost entries were computed with key.
type candidateChecksums struct {
	regionChecksums
	key datahash.Key
}

// mixFunctions corrects c if some suspects have the function of another of candidates.
func (c *candidateChecksums) mixFunctions(record *regionRecord, suspects *blockSet, candidates []*candidateChecksums) bool {
	return slices.ContainsFunc(candidates, func(other *candidateChecksums) bool {
		return other != c && c.correctFromMirror(c.key, record, suspects, &other.regionChecksums, maxMixedTrialCount)
	})
}

// mixLikeMirror returns keyed with those checksums of crcs that mirror has too. A block that has not changed since the upgrade has a CRC on both replicas.
func mixLikeMirror(keyed candidateChecksums, crcs *candidateChecksums, mirror *regionChecksums) *candidateChecksums {
	for index, crc := range crcs.regionChecksums {
		if crc == mirror[index] {
			keyed.regionChecksums[index] = crc
		}
	}
	return &keyed
}

// substitution is a set of blocks that take a mirror's checksums.
type substitution struct {
	blocks blockSet
	// difference is its effect on the parity.
	difference Checksum
}

func (s substitution) combine(other substitution) substitution {
	for index := range s.blocks {
		s.blocks[index] ^= other.blocks[index]
	}
	s.difference ^= other.difference
	return s
}

// substitutionBasis is in echelon form: element i has no difference, or one whose highest bit is i.
type substitutionBasis [32]substitution

// reduce combines s with elements until its difference is 0, or independent of theirs.
func (b *substitutionBasis) reduce(s substitution) substitution {
	for s.difference != 0 && b.getPivot(s).difference != 0 {
		s = s.combine(*b.getPivot(s))
	}
	return s
}

func (b *substitutionBasis) getPivot(s substitution) *substitution {
	return &b[bits.Len32(uint32(s.difference))-1]
}

// correctFromMirror gives some suspects the checksums of mirror, so that c has the parity and the digest of record.
// Where the two differ, either this copy is damaged or the mirror's is outdated, and only the digest tells which.
func (c *regionChecksums) correctFromMirror(key datahash.Key, record *regionRecord, suspects *blockSet, mirror *regionChecksums, trialCount int) (isCorrected bool) {
	var differing []int
	zerosChecksum, unreadableChecksum := ComputeBlockChecksum(key, make([]byte, blockSize)), ComputeBlockChecksum(key, markUnreadable(make([]byte, blockSize)))
	for index := range BlocksPerRegion {
		switch {
		case !suspects.hasBlock(index) || c[index] == mirror[index]:
		case c[index] == zerosChecksum, c[index] == unreadableChecksum: // It is likely damaged, and the first 32 blocks cost no trial.
			differing = slices.Insert(differing, 0, index)
		default:
			differing = append(differing, index)
		}
	}
	for _, index := range differing { // Another damaged block may have no copy.
		trial := *c
		if trial[index] = mirror[index]; trial.correctOne(record.checksumSummary, suspects) {
			*c = trial
			return true
		}
	}

	// The parity is linear, so Gaussian elimination gives one substitution that has it, and those that keep it.
	var basis substitutionBasis
	search := substitutionSearch{own: c, mirror: mirror, digest: record.digest, remainingTrialCount: trialCount}
	for _, index := range differing {
		single := substitution{difference: c[index] ^ mirror[index]}
		single.blocks.addBlock(index)
		if single = basis.reduce(single); single.difference == 0 {
			search.neutral = append(search.neutral, single)
		} else {
			*basis.getPivot(single) = single
		}
	}
	start := basis.reduce(substitution{difference: c.computeParity() ^ record.parity})
	for count := 0; start.difference == 0 && count <= len(search.neutral) && !isCorrected; count++ {
		isCorrected = search.tryCombinations(start, 0, count)
	}
	return isCorrected
}

type substitutionSearch struct {
	own, mirror *regionChecksums
	digest      uint64
	// neutral are the substitutions that do not change the parity.
	neutral             []substitution
	remainingTrialCount int
}

// tryCombinations combines start with each count elements of neutral[first:], and applies the first result that has the digest.
func (s *substitutionSearch) tryCombinations(start substitution, first, count int) (isFound bool) {
	if count > 0 {
		for index := first; index+count <= len(s.neutral) && s.remainingTrialCount > 0 && !isFound; index++ {
			isFound = s.tryCombinations(start.combine(s.neutral[index]), index+1, count-1)
		}
		return isFound
	}
	s.remainingTrialCount--
	trial := *s.own
	for wordIndex, word := range start.blocks {
		for ; word != 0; word &= word - 1 {
			index := 64*wordIndex + bits.TrailingZeros64(word)
			trial[index] = s.mirror[index]
		}
	}
	if isFound = trial.computeDigest() == s.digest; isFound {
		*s.own = trial
	}
	return isFound
}
