package table

import "slices"

// A filter is built with filterBitsPerIP, which passes 1% of the absent IPs. At minFilterBitsPerIP it passes 3%, and is built again.
const filterBitsPerIP, minFilterBitsPerIP = 12, 8

// ipFilter is a Bloom filter of the IPs that a table has had since its build. Each sets 4 bits of one word.
type ipFilter struct {
	words    []uint64
	addCount int
}

func makeIPFilter(ipCount int) ipFilter {
	words := slices.Grow([]uint64(nil), ipCount*filterBitsPerIP/64+1)
	return ipFilter{words: words[:cap(words)]}
}

func (filter *ipFilter) locate(hash uint64) (word *uint64, mask uint64) {
	return &filter.words[(hash>>40)*uint64(len(filter.words))>>24], 1<<(hash>>16&63) | 1<<(hash>>22&63) | 1<<(hash>>28&63) | 1<<(hash>>34&63)
}

func (filter *ipFilter) add(hash uint64) {
	word, mask := filter.locate(hash)
	*word |= mask
	filter.addCount++
}

func (filter *ipFilter) mayContain(hash uint64) bool {
	word, mask := filter.locate(hash)
	return *word&mask == mask
}

func (filter *ipFilter) isFull() bool {
	return filter.addCount*minFilterBitsPerIP > 64*len(filter.words)
}
