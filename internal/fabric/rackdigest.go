package fabric

// RackDigestGroupCount is the number of groups of tenant segments, by VNI modulo it. A set of groups fits a uint64.
const RackDigestGroupCount = 64

// RackDigest holds one sum of a rack's address records per group.
type RackDigest [RackDigestGroupCount]uint32

// FindDifferingGroups returns a mask with the bit of each group whose sums differ.
func (digest *RackDigest) FindDifferingGroups(other *RackDigest) (groups uint64) {
	for group, sum := range digest {
		if sum != other[group] {
			groups |= 1 << group
		}
	}
	return groups
}
