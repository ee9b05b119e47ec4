package rib

import "slices"

// class is the priority of a route's latest change. Each class has its own log.
type class uint8

const (
	// classSegment holds type 1 per-ES and type 4 routes.
	classSegment class = iota
	classChange
	// classBurst holds the changes of one source beyond maxChangeBurst, and those after the loss of its session.
	classBurst
	classBulk
	classCount
)

// position numbers the appends to one log.
type position uint64

// pageCapacity makes a page of typical type 2 routes encode to about 100 KB.
const pageCapacity = 1024

// routeLog lists routes in the order of their latest change. A route is in exactly one log, once:
// a change removes it from its old position. So whatever a cursor reads is the route's current
// state, and the logs may be sent in any order without an old state overtaking a newer one.
type routeLog struct {
	// pages is ordered by position. Only the last page may be empty.
	pages []*logPage
	end   position
}

type logPage struct {
	// end is above every position in the page, and at most the first position of the next.
	end       position
	slots     []logSlot
	liveCount int
	// chunks caches encodings of parts of the page, ordered by start. A removal discards them.
	chunks []*chunk
}

// logSlot has route zero after a removal.
type logSlot struct {
	position position
	route    routeID
}

func (log *routeLog) appendRoute(route routeID) position {
	if len(log.pages) == 0 || len(log.pages[len(log.pages)-1].slots) >= pageCapacity {
		log.pages = append(log.pages, &logPage{slots: make([]logSlot, 0, pageCapacity)})
	}
	page := log.pages[len(log.pages)-1]
	page.slots = append(page.slots, logSlot{position: log.end, route: route})
	page.liveCount++
	log.end++
	page.end = log.end
	return log.end - 1
}

// findPage returns the index of the first page that ends after target, which is below log.end.
func (log *routeLog) findPage(target position) int {
	index, _ := slices.BinarySearchFunc(log.pages, target+1, func(page *logPage, end position) int { return int(page.end - end) })
	return index
}

// findSlot returns the index of the first slot at or after target.
func (page *logPage) findSlot(target position) int {
	index, _ := slices.BinarySearchFunc(page.slots, target, func(slot logSlot, target position) int { return int(slot.position - target) })
	return index
}

// removeRoute also compacts, which keeps the log's size proportional to its routes.
func (log *routeLog) removeRoute(target position) {
	index := log.findPage(target)
	page := log.pages[index]
	page.slots[page.findSlot(target)].route = 0
	page.liveCount--
	page.chunks = nil
	if 2*page.liveCount >= len(page.slots) {
		return
	}
	page.slots = slices.DeleteFunc(page.slots, func(slot logSlot) bool { return slot.route == 0 })
	if index > 0 && len(log.pages[index-1].slots)+len(page.slots) <= pageCapacity {
		index--
	} else if index+1 == len(log.pages) || len(page.slots)+len(log.pages[index+1].slots) > pageCapacity {
		return
	}
	first, second := log.pages[index], log.pages[index+1]
	*first = logPage{end: second.end, slots: append(first.slots, second.slots...), liveCount: first.liveCount + second.liveCount}
	log.pages = slices.Delete(log.pages, index+1, index+2)
}

// evictChunks discards the chunks that end at or before limit, and reports whether any remain.
func (log *routeLog) evictChunks(limit position) (hasChunks bool) {
	for _, page := range log.pages {
		page.chunks = slices.DeleteFunc(page.chunks, func(encoded *chunk) bool { return encoded.end <= limit })
		hasChunks = hasChunks || len(page.chunks) > 0
	}
	return hasChunks
}
