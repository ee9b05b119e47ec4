package rib

import "math/bits"

// The containers of this file hold no pointers per element, so the garbage collector does not scan
// them, and they grow in small steps, so no insertion stalls the event loop.

const poolPageLength = 4096

// pool allocates values whose addresses are stable. ID zero is never allocated.
type pool[ID ~uint32, Value any] struct {
	pages []*[poolPageLength]Value
	free  []ID
	// last is the highest ID that was ever allocated.
	last ID
}

func (values *pool[ID, Value]) get(id ID) *Value {
	return &values.pages[id/poolPageLength][id%poolPageLength]
}

func (values *pool[ID, Value]) add(value Value) (id ID) {
	if count := len(values.free); count > 0 {
		id, values.free = values.free[count-1], values.free[:count-1]
	} else {
		values.last++
		if id = values.last; int(id/poolPageLength) == len(values.pages) {
			values.pages = append(values.pages, new([poolPageLength]Value))
		}
	}
	*values.get(id) = value
	return id
}

func (values *pool[ID, Value]) remove(id ID) {
	var zero Value
	*values.get(id) = zero
	values.free = append(values.free, id)
}

func (values *pool[ID, Value]) getCount() int { return int(values.last) - len(values.free) }

const (
	arenaUnit      = 8
	arenaPageUnits = 1 << 15
	// Blocks up to maxExactUnits have their own size class. Larger ones are powers of two.
	maxExactUnits = 32
)

// blockID is the offset of a block in an arena, in units.
type blockID uint32

// arena stores byte strings of up to 256 KiB. Their owners remember the lengths.
type arena struct {
	pages []*[arenaPageUnits * arenaUnit]byte
	next  blockID
	free  [2 * maxExactUnits][]blockID
}

func getSizeClass(length int) (class int, units blockID) {
	exactUnits := (length + arenaUnit - 1) / arenaUnit
	if exactUnits <= maxExactUnits {
		return exactUnits, blockID(exactUnits)
	}
	exponent := bits.Len(uint(exactUnits - 1))
	return maxExactUnits + exponent, 1 << exponent
}

func (blocks *arena) get(id blockID, length int) []byte {
	return blocks.pages[id/arenaPageUnits][id%arenaPageUnits*arenaUnit:][:length]
}

func (blocks *arena) add(data []byte) (id blockID) {
	class, units := getSizeClass(len(data))
	if free := blocks.free[class]; len(free) > 0 {
		id, blocks.free[class] = free[len(free)-1], free[:len(free)-1]
	} else {
		if end := blockID(len(blocks.pages)) * arenaPageUnits; blocks.next+units > end {
			blocks.pages, blocks.next = append(blocks.pages, new([arenaPageUnits * arenaUnit]byte)), end
		}
		id = blocks.next
		blocks.next += units
	}
	copy(blocks.get(id, len(data)), data)
	return id
}

func (blocks *arena) remove(id blockID, length int) {
	class, _ := getSizeClass(length)
	blocks.free[class] = append(blocks.free[class], id)
}

const indexShardBits = 8

// hashIndex maps 32-bit hashes to routes by linear probing. Its shards grow separately.
type hashIndex [1 << indexShardBits]indexShard

type indexShard struct {
	cells []indexCell
	count int
}

type indexCell struct {
	hash  uint32
	route routeID
}

func (index *hashIndex) getShard(hash uint32) *indexShard { return &index[hash>>(32-indexShardBits)] }

// find returns the route with this hash that isMatch accepts, or zero.
func (shard *indexShard) find(hash uint32, isMatch func(routeID) bool) routeID {
	if shard.count == 0 {
		return 0
	}
	mask := uint32(len(shard.cells) - 1)
	for offset := hash & mask; ; offset = (offset + 1) & mask {
		if cell := shard.cells[offset]; cell.route == 0 || (cell.hash == hash && isMatch(cell.route)) {
			return cell.route
		}
	}
}

func (shard *indexShard) insert(cell indexCell) {
	if shard.count++; 3*shard.count > 2*len(shard.cells) {
		oldCells := shard.cells
		shard.cells = make([]indexCell, max(8, 2*len(oldCells)))
		for _, oldCell := range oldCells {
			if oldCell.route != 0 {
				shard.storeCell(oldCell)
			}
		}
	}
	shard.storeCell(cell)
}

func (shard *indexShard) storeCell(cell indexCell) {
	mask := uint32(len(shard.cells) - 1)
	offset := cell.hash & mask
	for shard.cells[offset].route != 0 {
		offset = (offset + 1) & mask
	}
	shard.cells[offset] = cell
}

// remove deletes a cell that is present, and shifts later cells back to keep them reachable.
func (shard *indexShard) remove(cell indexCell) {
	mask := uint32(len(shard.cells) - 1)
	hole := cell.hash & mask
	for shard.cells[hole] != cell {
		hole = (hole + 1) & mask
	}
	for offset := (hole + 1) & mask; shard.cells[offset].route != 0; offset = (offset + 1) & mask {
		if (offset-shard.cells[offset].hash)&mask >= (offset-hole)&mask {
			shard.cells[hole], hole = shard.cells[offset], offset
		}
	}
	shard.cells[hole] = indexCell{}
	shard.count--
}
