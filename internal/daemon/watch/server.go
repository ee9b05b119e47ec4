package watch

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// batchInterval lets a busy stream send many changes with one system call.
	batchInterval = 5 * time.Millisecond
	// maxBatchSize bounds the time for which a stream holds the mutex of the history.
	maxBatchSize = 1024
)

// Source is the reflector, which only the event loop may use.
type Source interface {
	Tables
	GetAddressView() fabric.AddressView
	CheckComplete(vni fabric.VNI) error
	IsMeshComplete() bool
	IsVerified() bool
	SetTableObserver(observer reflector.TableObserver)
}

// Server serves api.WatchAddresses.
type Server struct {
	source Source
	// runOnLoop calls a function on the event loop, and waits for that.
	runOnLoop func(func(fabric.Instant)) error
	history   history
	// loopMutex lets the streams together delay the loop by one step of a Scan.
	loopMutex sync.Mutex
}

// NewServer returns a server that costs the reflector nothing until the first watch.
func NewServer(source Source, runOnLoop func(func(fabric.Instant)) error) *Server {
	return &Server{source: source, runOnLoop: runOnLoop, history: history{id: rand.Uint64(), capacity: historyCapacity}}
}

func getState(record *fabric.Address, view fabric.AddressView) api.AddressState {
	return api.AddressState{Address: *record, IsWithdrawn: record.IsWithdrawn() || view.Expired.Contains(record.Rack)}
}

// ObserveRecord implements reflector.TableObserver.
func (server *Server) ObserveRecord(record fabric.Address) {
	server.history.appendEntry(entry{kind: entryChange, state: getState(&record, server.source.GetAddressView())})
}

// ObserveRemoval implements reflector.TableObserver. The watermark stands for the tombstones, whose collection could overrun the history.
func (server *Server) ObserveRemoval(record fabric.Address) {
	if !record.IsWithdrawn() {
		server.history.appendEntry(entry{kind: entryRemoval, state: api.AddressState{Address: record, IsWithdrawn: true}})
	}
}

// ObserveExpiry implements reflector.TableObserver.
func (server *Server) ObserveExpiry(rack fabric.RackID) {
	server.history.appendEntry(entry{kind: entryExpiry, state: api.AddressState{Address: fabric.Address{Rack: rack}}})
}

// stream is the state of one call.
type stream struct {
	server *Server
	vni    fabric.VNI
	send   func([]api.WatchEvent) error
	// position is that of the next entry of the history.
	position uint64
	// scan is nil unless a listing is in progress. It has only the addresses of scannedRacks, unless that is nil.
	scan         *Scan
	scannedRacks map[fabric.RackID]bool
	// changedRacks have expired or returned, and need another scan.
	changedRacks map[fabric.RackID]bool
	// progress has the reflector's state at checkedAt.
	progress  api.WatchEvent
	checkedAt time.Time
	entries   []entry
}

// ServeStream returns when ctx ends, the client falls behind the history, or the reflector has to recover.
func (server *Server) ServeStream(ctx context.Context, request api.WatchRequest, send func([]api.WatchEvent) error) (err error) {
	if request.VNI > fabric.MaxVNI {
		return api.Errorf(api.CodeInvalid, "vni is %d, expected 1 to %d", request.VNI, fabric.MaxVNI)
	}
	s := &stream{server: server, vni: request.VNI, send: send, entries: make([]entry, maxBatchSize)}
	err = s.readSource(func() {
		server.source.SetTableObserver(server)
		if s.position = server.history.getEnd(); request.ShouldList {
			s.scan = NewScan(server.source, s.vni, fabric.Key{})
		}
	})
	if err == nil && request.Cursor != "" {
		s.position, err = server.history.parseCursor(request.Cursor)
	}
	for sentAt := (time.Time{}); err == nil; {
		var sentCount int
		switch sentCount, err = s.sendNext(); {
		case err != nil:
			return err
		case sentCount > 0 || time.Since(sentAt) >= api.WatchProgressInterval/2:
			err, sentAt = s.sendProgress(), time.Now()
		}
		err = cmp.Or(err, s.waitForWork(ctx))
	}
	return err
}

// readSource calls read on the event loop, unless the reflector recovers. A quarantine is only reported, because every reflector
// may have it, and it must not end the watch of other tenant segments.
func (s *stream) readSource(read func()) (err error) {
	s.server.loopMutex.Lock()
	defer s.server.loopMutex.Unlock()
	source := s.server.source
	stopErr := s.server.runOnLoop(func(fabric.Instant) {
		incompleteErr := source.CheckComplete(s.vni)
		if incompleteErr != nil && !errors.Is(incompleteErr, reflector.ErrQuarantined) {
			err = incompleteErr
			return
		}
		s.progress = api.WatchEvent{Kind: api.EventProgress, IsMeshIncomplete: !source.IsMeshComplete(), IsQuarantined: incompleteErr != nil}
		if !s.progress.IsMeshIncomplete || source.IsVerified() {
			s.progress.Watermark = source.GetAddressView().Watermark
		}
		read()
	})
	s.checkedAt = time.Now()
	return cmp.Or(stopErr, err)
}

func (s *stream) isListing() bool { return s.scan != nil || s.changedRacks != nil }

// sendNext sends the changes up to now, and then the next records of a listing as they are now. So no version follows a later one.
func (s *stream) sendNext() (sentCount int, err error) {
	var listed []api.WatchEvent
	end, wasListing := s.server.history.getEnd(), s.isListing()
	// A progress event shows that the event loop runs.
	if wasListing || time.Since(s.checkedAt) >= api.WatchProgressInterval/2 {
		err = s.readSource(func() { end, listed = s.server.history.getEnd(), s.readListing() })
	}
	for err == nil && s.position < end {
		var changes []api.WatchEvent
		if changes, err = s.readChanges(min(end-s.position, maxBatchSize)); len(changes) > 0 {
			sentCount, err = sentCount+len(changes), s.send(changes)
		}
	}
	if err == nil && len(listed) > 0 {
		sentCount, err = sentCount+len(listed), s.send(listed)
	}
	if wasListing && !s.isListing() {
		// The end of a listing needs a progress event, also if its last step was empty.
		sentCount++
	}
	return sentCount, err
}

// readListing runs on the event loop.
func (s *stream) readListing() (events []api.WatchEvent) {
	if s.scan == nil && s.changedRacks != nil {
		s.scan, s.scannedRacks, s.changedRacks = NewScan(s.server.source, s.vni, fabric.Key{}), s.changedRacks, nil
	}
	if s.scan == nil {
		return nil
	}
	kind, view := api.EventRecord, s.server.source.GetAddressView()
	if s.scannedRacks != nil {
		kind = api.EventChange
	}
	var states []api.AddressState
	isDone := s.scan.ReadNext(func(_ *table.Segment, records []fabric.Address) {
		for index := range records {
			if record := &records[index]; s.scannedRacks == nil || s.scannedRacks[record.Location()] {
				states = append(states, getState(record, view))
			}
		}
	})
	if isDone {
		s.scan = nil
	}
	events = make([]api.WatchEvent, len(states))
	for index := range states {
		events[index] = api.WatchEvent{Kind: kind, AddressState: &states[index]}
	}
	return events
}

// readChanges returns the events of the next count entries. They are valid until the next call.
func (s *stream) readChanges(count uint64) (events []api.WatchEvent, err error) {
	entries := s.entries[:count]
	if err := s.server.history.copyEntries(entries, s.position); err != nil {
		return nil, err
	}
	s.position += count
	for index := range entries {
		switch state := &entries[index].state; {
		case entries[index].kind == entryExpiry:
			if s.changedRacks == nil {
				s.changedRacks = map[fabric.RackID]bool{}
			}
			s.changedRacks[state.Rack] = true
		case s.vni != 0 && state.VNI != s.vni:
		case entries[index].kind == entryRemoval:
			events = append(events, api.WatchEvent{Kind: api.EventRemoval, AddressState: state})
		default:
			events = append(events, api.WatchEvent{Kind: api.EventChange, AddressState: state})
		}
	}
	return events, nil
}

func (s *stream) sendProgress() error {
	progress := s.progress
	if !s.isListing() {
		progress.Cursor = s.server.history.formatCursor(s.position)
	}
	return s.send([]api.WatchEvent{progress})
}

func (s *stream) waitForWork(ctx context.Context) error {
	if s.isListing() {
		return ctx.Err()
	}
	time.Sleep(batchInterval)
	select {
	case <-ctx.Done():
	case <-s.server.history.notifyAfter(s.position):
	case <-time.After(api.WatchProgressInterval / 2):
	}
	return ctx.Err()
}
