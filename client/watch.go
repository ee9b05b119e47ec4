package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const (
	// watchIdleTimeout is how long a reflector may send nothing before it counts as lost.
	watchIdleTimeout = 3 * api.WatchProgressInterval
	// watchRetryInterval follows each failure.
	watchRetryInterval = 100 * time.Millisecond
	// selectionDelay is how long the other reflectors may take to answer after the first that is serving.
	selectionDelay = 200 * time.Millisecond
	// reselectionInterval is how often a watcher looks for a better reflector while its own does not reach all others.
	reselectionInterval = 2 * time.Second
	// maxEventSize bounds one line.
	maxEventSize = 1 << 20
)

var (
	errWatchIdle       = fmt.Errorf("no event within %v", watchIdleTimeout)
	errBetterReflector = errors.New("another reflector reaches more switches")
)

// WatchOptions configures Watch.
type WatchOptions struct {
	// VNI selects one tenant segment, or all if it is zero.
	VNI fabric.VNI
	// ShouldList also passes each address that is live at the start to the handler.
	ShouldList bool
	// OnSynchronized, unless it is nil, is called whenever the handler has received the table of the reflector with index.
	OnSynchronized func(index int)
	// OnError, unless it is nil, is called with each failure from which Watch recovers. Watch returns an error that it returns.
	OnError func(err error) error
}

// Watch calls handle for each change of an address's rack or IP, and for each withdrawal, until ctx ends or handle fails.
// It follows one of reflectors, and continues on another after a failure. No address then returns to an earlier location, and the changes
// in between are merged into one per address. It keeps about 100 bytes per address, and a slow handle delays nobody else.
func Watch(ctx context.Context, reflectors []*Client, options WatchOptions, handle func(api.AddressState) error) error {
	if len(reflectors) == 0 {
		return errors.New("reflectors is empty, expected at least one client")
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	w := watcher{reflectors: reflectors, options: options, index: -1, table: watchTable{entries: map[fabric.Key]watchEntry{}}}
	w.table.emit = func(state api.AddressState) error {
		err := handle(state)
		if err != nil {
			stop(err)
		}
		return err
	}
	for {
		err := w.followReflector(ctx)
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case api.GetErrorCode(err) == api.CodeInvalid:
			return err
		case options.OnError != nil:
			if err := options.OnError(err); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(watchRetryInterval):
		}
	}
}

type watcher struct {
	reflectors []*Client
	options    WatchOptions
	table      watchTable
	// index is that of the present reflector, or -1. cursor is empty until its listing has ended.
	index  int
	cursor string
}

// followReflector returns the error that has ended one stream.
func (w *watcher) followReflector(ctx context.Context) error {
	index, err := selectReflector(ctx, w.reflectors, w.index)
	if err != nil {
		return err
	}
	if index != w.index {
		w.index, w.cursor = index, ""
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var isMeshIncomplete atomic.Bool
	go func() {
		for ticks := time.Tick(reselectionInterval); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-ticks:
				if isMeshIncomplete.Load() && hasBetterReflector(ctx, w.reflectors, index) {
					cancel(errBetterReflector)
				}
			}
		}
	}()
	request, isFirstEvent := api.WatchRequest{VNI: w.options.VNI, Cursor: w.cursor, ShouldList: w.cursor == ""}, true
	err = w.reflectors[index].StreamAddresses(ctx, request, func(event *api.WatchEvent) error {
		if isFirstEvent && request.ShouldList {
			w.table.beginListing(!w.options.ShouldList)
		}
		isFirstEvent = false
		switch event.Kind {
		case api.EventProgress:
			isMeshIncomplete.Store(event.IsMeshIncomplete)
			return w.applyProgress(event)
		case api.EventRecord, api.EventChange, api.EventRemoval:
			if event.AddressState != nil {
				return w.table.applyEvent(event.Kind, event.AddressState)
			}
		}
		return nil
	})
	if api.GetErrorCode(err) == api.CodeCursorExpired {
		w.cursor = ""
	}
	return err
}

func (w *watcher) applyProgress(event *api.WatchEvent) error {
	if event.Cursor == "" {
		return nil
	}
	endsListing := w.cursor == ""
	if w.cursor = event.Cursor; endsListing {
		w.table.endListing()
	}
	if !event.IsMeshIncomplete {
		if err := w.table.setWatermark(event.Watermark); err != nil {
			return err
		}
	}
	if endsListing && w.options.OnSynchronized != nil {
		w.options.OnSynchronized(w.index)
	}
	return nil
}

// StreamAddresses calls handle for each event of one api.WatchAddresses. It always returns an error, also if the reflector falls silent.
func (client *Client) StreamAddresses(ctx context.Context, request api.WatchRequest, handle func(*api.WatchEvent) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(watchIdleTimeout, func() { cancel(errWatchIdle) })
	defer timer.Stop()
	return client.readResponse(ctx, string(api.WatchAddresses), request, func(body io.Reader) error {
		lines := bufio.NewReaderSize(timedReader{body, timer}, maxEventSize)
		for {
			line, err := lines.ReadSlice('\n')
			if errors.Is(err, io.EOF) {
				return errors.New("the reflector has ended the stream")
			}
			var event api.WatchEvent
			if err = cmp.Or(err, json.Unmarshal(line, &event)); err == nil {
				err = handle(&event)
			}
			if err != nil {
				return err
			}
		}
	})
}

// timedReader runs timer only during a Read, so that a slow handler does not count against the reflector.
type timedReader struct {
	io.Reader
	timer *time.Timer
}

func (reader timedReader) Read(buffer []byte) (int, error) {
	reader.timer.Reset(watchIdleTimeout)
	defer reader.timer.Stop()
	return reader.Reader.Read(buffer)
}

func hasBetterReflector(ctx context.Context, reflectors []*Client, present int) bool {
	best, err := selectReflector(ctx, reflectors, present)
	return err == nil && best != present
}

// selectReflector returns the index of the serving reflector that reaches the most switches. Among equals it is preferred, or else the fastest.
func selectReflector(ctx context.Context, reflectors []*Client, preferred int) (int, error) {
	type answer struct {
		index  int
		status api.Status
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, watchIdleTimeout)
	defer cancel()
	answers := make(chan answer, len(reflectors))
	for index, reflector := range reflectors {
		go func() {
			status, err := reflector.GetStatus(ctx)
			answers <- answer{index, status, err}
		}()
	}
	best, bestCount := -1, -1
	var firstErr error
	for range reflectors {
		next := <-answers
		switch {
		case next.err != nil:
			firstErr = cmp.Or(firstErr, next.err)
		case next.status.Role != api.RoleReflector || !next.status.IsServing:
			firstErr = cmp.Or(firstErr, fmt.Errorf("%s %s is not a serving reflector", next.status.Role, next.status.Name))
		default:
			time.AfterFunc(selectionDelay, cancel)
			if count := next.status.CountReachableSwitches(); count > bestCount || count == bestCount && next.index == preferred {
				best, bestCount = next.index, count
			}
		}
	}
	if best < 0 {
		return 0, fmt.Errorf("no reflector is serving: %w", firstErr)
	}
	return best, nil
}
