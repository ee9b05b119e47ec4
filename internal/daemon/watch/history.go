// Package watch streams the changes of a reflector's address table to clients of the admin API (journal/watch.md).
// The event loop only appends to a ring, which each stream reads at its own pace.
package watch

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"bilvane.example/evpn/api"
)

// historyCapacity holds 26 s of 5,000 changes a second, in 8 MB. It is allocated at the first watch.
const historyCapacity = 1 << 17

type entryKind uint8

const (
	entryChange entryKind = iota
	entryRemoval
	// entryExpiry has only the Rack, which has expired or returned.
	entryExpiry
)

type entry struct {
	state api.AddressState
	kind  entryKind
}

// history holds the latest entries. Its methods are safe for concurrent use.
type history struct {
	// id distinguishes the cursors of this process.
	id       uint64
	capacity uint64

	mutex   sync.Mutex
	entries []entry
	// count is the number of entries that were ever appended, and so the position of the next.
	count uint64
	// appended is closed by the next entry, or nil if no stream waits for that.
	appended chan struct{}
}

func (h *history) appendEntry(added entry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.entries == nil {
		h.entries = make([]entry, h.capacity)
	}
	h.entries[h.count%h.capacity] = added
	if h.count++; h.appended != nil {
		close(h.appended)
		h.appended = nil
	}
}

func (h *history) getEnd() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.count
}

// copyEntries fills destination from position on. The caller has checked its end with getEnd.
func (h *history) copyEntries(destination []entry, position uint64) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count-position > h.capacity {
		return api.Errorf(api.CodeCursorExpired, "the cursor is %d changes old, and the reflector keeps %d: list again", h.count-position, h.capacity)
	}
	for index := range destination {
		destination[index] = h.entries[(position+uint64(index))%h.capacity]
	}
	return nil
}

// notifyAfter returns a channel that is closed once there is an entry at position.
func (h *history) notifyAfter(position uint64) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.count > position {
		closed := make(chan struct{})
		close(closed)
		return closed
	}
	if h.appended == nil {
		h.appended = make(chan struct{})
	}
	return h.appended
}

func (h *history) formatCursor(position uint64) string { return fmt.Sprintf("%x-%d", h.id, position) }

func (h *history) parseCursor(cursor string) (position uint64, err error) {
	idText, positionText, _ := strings.Cut(cursor, "-")
	id, idErr := strconv.ParseUint(idText, 16, 64)
	position, err = strconv.ParseUint(positionText, 10, 64)
	switch {
	case idErr != nil || err != nil || id == h.id && position > h.getEnd():
		return 0, api.Errorf(api.CodeInvalid, "cursor is %.60q, expected that of a progress event", cursor)
	case id != h.id:
		return 0, api.Errorf(api.CodeCursorExpired, "the cursor is of another reflector, or from before a restart: list again")
	}
	return position, h.copyEntries(nil, position)
}
