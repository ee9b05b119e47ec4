package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const (
	// watchIdleTimeout is how long a reflector may send nothing before it counts as lost.
	watchIdleTimeout = 3 * api.WatchProgressInterval
	// watchRetryInterval follows each failure.
	watchRetryInterval = 100 * time.Millisecond
	// maxEventSize bounds one line.
	maxEventSize = 1 << 20
)

var (
	errWatchIdle      = fmt.Errorf("no event within %v", watchIdleTimeout)
	errMeshIncomplete = errors.New("it does not reach every other reflector, which may have further changes")
	errQuarantined    = errors.New("it has quarantined a tenant segment, whose changes may be missing")
	errCopyAhead      = errors.New("it lacks changes that this watch has had: it lags, or the fabric has lost them")
)

// WatchOptions configures Watch.
type WatchOptions struct {
	// VNI selects one tenant segment, or all if it is zero.
	VNI fabric.VNI
	// ShouldList also passes each address that is live at the start to the handler.
	ShouldList bool
	// OnSynchronized, unless it is nil, is called whenever the handler has received the table of the reflector with index.
	OnSynchronized func(index int)
	// OnIncomplete, unless it is nil, is called with the cause when the table of the reflector with index may lack changes, and
	// with nil when that ends. Watch looks for a better reflector meanwhile, unless the table only lacks changes that the handler has received.
	OnIncomplete func(index int, cause error)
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
	w := watcher{reflectors: reflectors, options: options, index: -1, refusedAt: make([]time.Time, len(reflectors)), table: watchTable{entries: map[fabric.Key]watchEntry{}}}
	w.table.emit = func(state api.AddressState) error {
		err := handle(state)
		if err != nil {
			stop(err)
		}
		return err
	}
	for err := error(nil); ; {
		err = w.followReflector(ctx, err)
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
	// refusedAt is that of reflectorSelector.
	refusedAt []time.Time
	// incompleteCause is the last argument of OnIncomplete since the listing.
	incompleteCause error
}

// followReflector returns the error that has ended one stream. previousErr has ended the last one.
func (w *watcher) followReflector(ctx context.Context, previousErr error) (err error) {
	selector := reflectorSelector{w.reflectors, w.options.VNI, slices.Clone(w.refusedAt)}
	better, isSelected := errors.AsType[betterReflectorError](previousErr)
	index := better.index
	if !isSelected {
		if index, err = selector.selectReflector(ctx, w.index); err != nil {
			// A reflector that has refused is the only candidate.
			clear(w.refusedAt)
			return err
		}
	}
	if index != w.index {
		w.index, w.cursor = index, ""
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	incompleteEvents := make(chan struct{}, 1)
	go func() { cancel(selector.waitForBetterReflector(ctx, index, incompleteEvents)) }()
	request, isFirstEvent := api.WatchRequest{VNI: w.options.VNI, Cursor: w.cursor, ShouldList: w.cursor == ""}, true
	err = w.reflectors[index].StreamAddresses(ctx, request, func(event *api.WatchEvent) error {
		if isFirstEvent && request.ShouldList {
			w.table.beginListing(!w.options.ShouldList)
		}
		isFirstEvent = false
		switch event.Kind {
		case api.EventProgress:
			if getIncompleteCause(event) != nil && len(incompleteEvents) == 0 {
				incompleteEvents <- struct{}{}
			}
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
	} else if isFirstEvent {
		w.refusedAt[index] = time.Now()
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
	if err := w.table.setWatermark(event.Watermark); err != nil {
		return err
	}
	if endsListing {
		if w.incompleteCause = nil; w.options.OnSynchronized != nil {
			w.options.OnSynchronized(w.index)
		}
	}
	cause := getIncompleteCause(event)
	if cause == nil && w.table.isAhead() {
		cause = errCopyAhead
	}
	if !errors.Is(cause, w.incompleteCause) && w.options.OnIncomplete != nil {
		w.incompleteCause = cause
		w.options.OnIncomplete(w.index, cause)
	}
	return nil
}

// getIncompleteCause returns nil if the reflector of progress has every change.
func getIncompleteCause(progress *api.WatchEvent) error {
	switch {
	case progress.IsQuarantined:
		return errQuarantined
	case progress.IsMeshIncomplete:
		return errMeshIncomplete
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
