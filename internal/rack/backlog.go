package rack

import (
	"bilvane.example/evpn/api/fabric"
)

// The changes that wait for admission have two classes. Moves keep their order, whatever their tenant segments, so an overload delays
// all alike. The other changes take turns by tenant segment, so a burst delays only its own (journal/order-under-overload.md).

// A tenant segment with over maxOrderedMoves moves in order, and over 1/orderedShareDivisor of those of its process, has a burst of moves.
const maxOrderedMoves, orderedShareDivisor = 32, 4

// moveCounts counts the moves that wait in order in the racks of one process. The zero value is empty.
type moveCounts struct {
	byVNI map[fabric.VNI]int
	total int
}

// tryAdd counts a move in vni, unless that is part of a burst.
func (counts *moveCounts) tryAdd(vni fabric.VNI) (isAdded bool) {
	count := counts.byVNI[vni]
	if count >= maxOrderedMoves && count*orderedShareDivisor >= counts.total {
		return false
	}
	if counts.byVNI == nil {
		counts.byVNI = map[fabric.VNI]int{}
	}
	counts.byVNI[vni], counts.total = count+1, counts.total+1
	return true
}

func (counts *moveCounts) remove(vni fabric.VNI) {
	counts.total--
	if counts.byVNI[vni]--; counts.byVNI[vni] == 0 {
		delete(counts.byVNI, vni)
	}
}

type waitingChange struct {
	vni  fabric.VNI
	slot slot
}

// orderedMove is a move that has waited since queuedAt.
type orderedMove struct {
	waitingChange
	queuedAt fabric.Instant
}

// backlog holds the changes of one rack that wait for admission. Each key of timers is in moves or in others, once. The zero value is empty.
type backlog struct {
	moves  []orderedMove
	others fabric.FairQueue[fabric.VNI, waitingChange]
	timers map[waitingChange]timer
	// wasMovePopped makes the classes alternate.
	wasMovePopped bool
}

// Count returns the number of changes of both classes.
func (b *backlog) Count() int { return len(b.moves) + b.others.Count() }

// push replaces an earlier change of the same VM slot, and takes its position. counts is nil unless the change is a move.
func (b *backlog) push(vni fabric.VNI, due timer, counts *moveCounts) {
	if b.Count() == 0 {
		// A map keeps its largest size.
		b.timers = map[waitingChange]timer{}
	}
	change := waitingChange{vni, due.slot}
	switch _, isWaiting := b.timers[change]; {
	case isWaiting:
	case counts != nil && counts.tryAdd(vni):
		b.moves = append(b.moves, orderedMove{change, due.at})
	default:
		b.others.Push(vni, change)
	}
	b.timers[change] = due
}

// pop returns the timer of the next of moves if isMove, and else of others. That class must not be empty.
func (b *backlog) pop(isMove bool, counts *moveCounts) timer {
	var change waitingChange
	if b.wasMovePopped = isMove; isMove {
		change, b.moves = b.moves[0].waitingChange, b.moves[1:]
		counts.remove(change.vni)
	} else {
		change = b.others.Pop()
	}
	due := b.timers[change]
	delete(b.timers, change)
	return due
}

// discardMoves precedes the removal of the rack.
func (b *backlog) discardMoves(counts *moveCounts) {
	for len(b.moves) > 0 {
		b.pop(true, counts)
	}
}
