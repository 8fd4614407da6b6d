package ring

import (
	"errors"

	"golang.org/x/sys/unix"
)

// A cluster is what the file system allocates for one block of a sparse file. It exceeds a block on ext4 with bigalloc,
// on XFS with an extent size hint, and on tmpfs with huge pages. The file clusterFileName has one block, and so takes one cluster.
const clusterFileName = "cluster"

// measureClusterSize returns blockSize with any error.
func (d osDirectory) measureClusterSize() (size int64, err error) {
	file, err := d.openDescriptor(clusterFileName, unix.O_CREAT)
	if err != nil {
		return blockSize, err
	}
	fileSize, usedBytes := file.measureSize()
	if fileSize == 0 || usedBytes == 0 { // It is new, or a sparse copy.
		err = file.allocate(0, blockSize)
		_, usedBytes = file.measureSize()
	}
	return max(blockSize, int64(usedBytes)&^(blockSize-1)), errors.Join(err, file.close())
}

// spaceClaim is the need of an unswept change for one block in each of some sparse files.
type spaceClaim struct {
	// cost is blockSize for home, and newRegionCost for the table and the directory.
	cost int64
	// index counts the blocks of home or of the table.
	index uint64
}

func newHomeClaim(block BlockNumber) spaceClaim { return spaceClaim{blockSize, uint64(block)} }

func newRegionClaim(region regionNumber) spaceClaim { return spaceClaim{newRegionCost, uint64(region)} }

// sumCosts leaves out the rest of each cluster.
func sumCosts(claims []spaceClaim) (sum int64) {
	for _, claim := range claims {
		sum += claim.cost
	}
	return sum
}

// clusterClaims charges the rest of a cluster once for all claims in it. engine.mutex guards it.
type clusterClaims struct {
	// blocksPerCluster is constant.
	blocksPerCluster int64
	// counts has the claims of each cluster that has any, unless a cluster is one block.
	counts map[spaceClaim]int
}

func newClusterClaims(clusterSize int64) clusterClaims {
	return clusterClaims{clusterSize / blockSize, map[spaceClaim]int{}}
}

// getCluster returns the key of claim in counts, and the cost of the rest of that cluster.
func (c *clusterClaims) getCluster(claim spaceClaim) (key spaceClaim, addedCost int64) {
	return spaceClaim{claim.cost, claim.index / uint64(c.blocksPerCluster)}, claim.cost * (c.blocksPerCluster - 1)
}

// addClaim returns the cost of claim.
func (c *clusterClaims) addClaim(claim spaceClaim) int64 {
	if c.blocksPerCluster == 1 {
		return claim.cost
	}
	key, addedCost := c.getCluster(claim)
	if c.counts[key]++; c.counts[key] > 1 {
		return claim.cost
	}
	return claim.cost + addedCost
}

// removeClaim is the inverse of addClaim.
func (c *clusterClaims) removeClaim(claim spaceClaim) int64 {
	if c.blocksPerCluster == 1 {
		return claim.cost
	}
	key, addedCost := c.getCluster(claim)
	if c.counts[key]--; c.counts[key] > 0 {
		return claim.cost
	}
	delete(c.counts, key)
	return claim.cost + addedCost
}

// computeCost returns the sum that addClaim would return for claims.
func (c *clusterClaims) computeCost(claims []spaceClaim) (cost int64) {
	for _, claim := range claims {
		cost += c.addClaim(claim)
	}
	for _, claim := range claims {
		c.removeClaim(claim)
	}
	return cost
}
