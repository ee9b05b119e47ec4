// Package flowcache is the storage of the flows that a switch bridges or routes. It finds a slot by hash, and its user compares the key.
package flowcache

import (
	"math/bits"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// setSize is the associativity, and the number of one-byte tags in a uint64.
const setSize = 8

// Hash selects the set and the tag of a key.
type Hash uint64

// HashWords returns the hash of a key that its caller has folded into two words.
func HashWords(first, second uint64) Hash {
	high, low := bits.Mul64(first^0xd6e8feb86659fd93, second^0x9e3779b97f4a7c15)
	return Hash((high ^ low) * 0x9e3779b97f4a7c15)
}

func (hash Hash) getTag() uint64 { return max(uint64(hash>>56), 1) }

// Sizes has the numbers of slots, which are powers of two from setSize. A cache grows after GrowthCount insertions within a second.
type Sizes struct{ Small, Large, GrowthCount int }

// Cache is set-associative, with random replacement.
type Cache[Flow any] struct {
	// tags has a byte of the hash of each flow of a set, or zero for a free slot. No other byte repeats within a set.
	tags  []uint64
	flows []Flow
	sizes Sizes
	// insertionCount counts from windowStart. It is zero only while the cache is empty.
	insertionCount int
	windowStart    fabric.Instant
}

// Make returns an empty cache, which allocates its slots at the first insertion.
func Make[Flow any](sizes Sizes) Cache[Flow] {
	return Cache[Flow]{tags: make([]uint64, sizes.Small/setSize), sizes: sizes}
}

// DeleteAll costs nothing after the first of many calls without an insertion between them.
func (c *Cache[Flow]) DeleteAll() {
	if c.insertionCount > 0 {
		clear(c.tags)
		clear(c.flows)
		c.insertionCount = 0
	}
}

// CountInsertions returns the number of insertions within the current second.
func (c *Cache[Flow]) CountInsertions() int { return c.insertionCount }

// IsLarge reports whether the cache has grown.
func (c *Cache[Flow]) IsLarge() bool { return len(c.flows) == c.sizes.Large }

func (c *Cache[Flow]) getSet(hash Hash) int { return int(hash>>32) & (len(c.tags) - 1) }

// GetTags returns what FindSlot reads, for a prefetch.
func (c *Cache[Flow]) GetTags(hash Hash) *uint64 { return &c.tags[c.getSet(hash)] }

// findTag returns the index of the lowest byte of tags that is tag, or setSize.
func findTag(tags, tag uint64) int {
	const ones = 0x0101010101010101
	difference := tags ^ tag*ones
	return bits.TrailingZeros64((difference-ones)&^difference&(ones<<7)) / 8
}

// FindSlot returns the only slot that may hold the key of hash, or nil. It does not read the slot.
func (c *Cache[Flow]) FindSlot(hash Hash) *Flow {
	set := c.getSet(hash)
	if way := findTag(c.tags[set], hash.getTag()); way < setSize {
		return &c.flows[set*setSize+way]
	}
	return nil
}

// GetVictim returns the slot that ClaimSlot would return, for a prefetch. It is nil before the first insertion.
func (c *Cache[Flow]) GetVictim(hash Hash) *Flow {
	if c.flows == nil {
		return nil
	}
	return &c.flows[c.selectSlot(hash)]
}

// ClaimSlot returns the slot for the key of hash, which the caller must fill.
func (c *Cache[Flow]) ClaimSlot(now fabric.Instant, hash Hash) *Flow {
	if now.Sub(c.windowStart) >= time.Second {
		c.insertionCount, c.windowStart = 0, now
	}
	c.insertionCount++
	if c.flows == nil {
		c.flows = make([]Flow, c.sizes.Small)
	} else if c.insertionCount == c.sizes.GrowthCount && !c.IsLarge() {
		c.tags, c.flows = make([]uint64, c.sizes.Large/setSize), make([]Flow, c.sizes.Large)
	}
	index, tags := c.selectSlot(hash), c.GetTags(hash)
	shift := 8 * (index % setSize)
	*tags = *tags&^(0xff<<shift) | hash.getTag()<<shift
	return &c.flows[index]
}

// selectSlot returns the index of the slot that has the tag of hash, or else of a free one, or else of a pseudo-random one.
func (c *Cache[Flow]) selectSlot(hash Hash) int {
	tags := *c.GetTags(hash)
	way := findTag(tags, hash.getTag())
	if way == setSize {
		if way = findTag(tags, 0); way == setSize {
			way = int(packet.Mix(tags^uint64(hash)) % setSize)
		}
	}
	return c.getSet(hash)*setSize + way
}
