package table

import "math/bits"

// chainIndex is a chained hash index of the elements of a slice. It holds no keys, so it takes 6 to 8
// bytes per element. A link is an element's index plus one, and zero ends a chain.
type chainIndex struct {
	heads, next []int32
}

// newChainIndex returns an empty index for up to capacity elements.
func newChainIndex(capacity int) chainIndex {
	return chainIndex{heads: make([]int32, 1<<bits.Len(uint(capacity/2))), next: make([]int32, capacity)}
}

func (c *chainIndex) getHead(hash uint64) *int32 { return &c.heads[hash&uint64(len(c.heads)-1)] }

// getFirst and getNext return a negative index at the end of the chain.
func (c *chainIndex) getFirst(hash uint64) int { return int(*c.getHead(hash)) - 1 }

func (c *chainIndex) getNext(index int) int { return int(c.next[index]) - 1 }

func (c *chainIndex) insert(hash uint64, index int) {
	head := c.getHead(hash)
	c.next[index], *head = *head, int32(index+1)
}

// remove requires that index was inserted with hash.
func (c *chainIndex) remove(hash uint64, index int) {
	link := c.getHead(hash)
	for int(*link) != index+1 {
		link = &c.next[*link-1]
	}
	*link = c.next[index]
}
