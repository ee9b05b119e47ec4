package client

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func newEvent(kind api.EventKind, mac fabric.MAC, sequence fabric.Sequence, rack fabric.RackID) api.WatchEvent {
	return api.WatchEvent{Kind: kind, AddressState: &api.AddressState{Address: fabric.Address{Key: fabric.Key{VNI: 100, MAC: mac}, Sequence: sequence, Rack: rack}}}
}

func TestWatchResumesAtCursorAndIgnoresOlderListing(t *testing.T) {
	const lastRack = 6
	// Each stream ends after its events. A nil one is the refusal of a restarted reflector.
	streams := []struct {
		expectedCursor string
		events         []api.WatchEvent
	}{
		{"", []api.WatchEvent{newEvent(api.EventRecord, 1, 1, 1), newEvent(api.EventRecord, 2, 1, 2), {Kind: api.EventProgress, Cursor: "first"}}},
		{"first", []api.WatchEvent{newEvent(api.EventChange, 1, 3, 3), {Kind: "unknown"}, {Kind: api.EventProgress, Cursor: "second"}}},
		{"second", nil},
		// This listing has an older version of MAC 1, lacks MAC 2, and has the new MAC 3.
		{"", []api.WatchEvent{
			newEvent(api.EventRecord, 1, 2, 4), newEvent(api.EventRecord, 3, 1, 5), {Kind: api.EventProgress, Cursor: "third"},
			newEvent(api.EventChange, 1, 3, 3), newEvent(api.EventChange, 1, 4, lastRack),
		}},
	}
	node, errFinished := startMockNode(t), errors.New("finished")
	var streamCount atomic.Int32
	handleConstant(node, api.GetStatus, api.Status{Role: api.RoleReflector, IsServing: true}, nil)
	node.HandleFunc(string(api.WatchAddresses), func(writer http.ResponseWriter, httpRequest *http.Request) {
		stream := streams[min(int(streamCount.Add(1)), len(streams))-1]
		var request api.WatchRequest
		if err := json.NewDecoder(httpRequest.Body).Decode(&request); err != nil || request.Cursor != stream.expectedCursor || request.ShouldList != (request.Cursor == "") {
			t.Errorf("the request is %+v with the error %v, expected the cursor %q, or else a listing", request, err, stream.expectedCursor)
		}
		if stream.events == nil {
			writer.Header().Set(api.ErrorCodeHeader, string(api.CodeCursorExpired))
			writer.WriteHeader(http.StatusGone)
		}
		for _, event := range stream.events {
			_ = json.NewEncoder(writer).Encode(event) // The client may have finished.
		}
	})
	var racks []fabric.RackID
	stopped := NewUnix(t.TempDir() + "/stopped.sock")
	err := Watch(t.Context(), []*Client{stopped, node.client}, WatchOptions{ShouldList: true, OnError: func(err error) error {
		if int(streamCount.Load()) >= len(streams) {
			return err
		}
		return nil
	}}, func(state api.AddressState) error {
		if racks = append(racks, state.Rack); state.Rack == lastRack {
			return errFinished
		}
		return nil
	})
	if expected := []fabric.RackID{1, 2, 3, 5, lastRack}; !errors.Is(err, errFinished) || !slices.Equal(racks, expected) {
		t.Errorf("the racks are %v with the error %v, expected %v", racks, err, expected)
	}
}

// startWatchedNode returns a reflector whose status takes statusDelay, and whose stream has events and then stays open.
func startWatchedNode(t *testing.T, status api.Status, statusDelay time.Duration, events ...api.WatchEvent) *Client {
	node := startMockNode(t)
	status.Role, status.IsServing = api.RoleReflector, true
	handleOperation(node, api.GetStatus, func(api.Empty) (api.Status, error) {
		time.Sleep(statusDelay)
		return status, nil
	})
	node.HandleFunc(string(api.WatchAddresses), func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		for _, event := range events {
			_ = json.NewEncoder(writer).Encode(event) // The client may have finished.
		}
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	})
	return node.client
}

func TestWatchReportsIncompleteReflectorAndMovesToDistantOne(t *testing.T) {
	for name, test := range map[string]struct {
		status   api.Status
		progress api.WatchEvent
	}{
		"cut off":    {api.Status{Detail: []byte(`{"reachable_switches": 1}`)}, api.WatchEvent{IsMeshIncomplete: true}},
		"quarantine": {api.Status{Detail: []byte(`{"reachable_switches": 2}`), Reasons: api.Reasons{{Kind: api.ReasonSegmentQuarantined, VNI: 100}}}, api.WatchEvent{IsQuarantined: true}},
	} {
		test.progress.Kind, test.progress.Cursor = api.EventProgress, "near"
		near := startWatchedNode(t, test.status, 0, test.progress)
		distant := startWatchedNode(t, api.Status{Detail: []byte(`{"reachable_switches": 2}`)}, 3*selectionDelay, newEvent(api.EventRecord, 1, 1, 1))
		errFinished, isReported := errors.New("finished"), false
		err := Watch(t.Context(), []*Client{near, distant}, WatchOptions{
			OnIncomplete: func(index int, cause error) { isReported = index == 0 && cause != nil },
			OnError: func(err error) error {
				if errors.Is(err, errWatchIdle) {
					return err
				}
				return nil
			},
		}, func(api.AddressState) error { return errFinished })
		if !errors.Is(err, errFinished) || !isReported {
			t.Errorf("%s: the error is %v, and the report %t; expected a report, and then the record of the distant reflector", name, err, isReported)
		}
	}
}

func TestWatchLeavesReflectorAtItsLimitOfStreams(t *testing.T) {
	full, errFinished, failureCount := startMockNode(t), errors.New("finished"), 0
	handleConstant(full, api.GetStatus, api.Status{Role: api.RoleReflector, IsServing: true, Detail: []byte(`{"reachable_switches": 1}`)}, nil)
	handleConstant(full, api.Operation[api.WatchRequest, api.Empty](api.WatchAddresses), api.Empty{}, api.Errorf(api.CodeBusy, "busy"))
	other := startWatchedNode(t, api.Status{}, 0, newEvent(api.EventRecord, 1, 1, 1))
	err := Watch(t.Context(), []*Client{full.client, other}, WatchOptions{ShouldList: true, OnError: func(err error) error {
		if failureCount++; failureCount > 1 {
			return err
		}
		return nil
	}}, func(api.AddressState) error { return errFinished })
	if !errors.Is(err, errFinished) {
		t.Errorf("the error is %v, expected the record of the other reflector after one refusal", err)
	}
}

func TestWatchReportsThatItsCopyIsAheadOfTheReflector(t *testing.T) {
	progress := api.WatchEvent{Kind: api.EventProgress, Cursor: "cursor"}
	for name, listing := range map[string][]api.WatchEvent{"absent": nil, "older": {newEvent(api.EventRecord, 1, 1, 1)}} {
		node, errFinished := startMockNode(t), errors.New("finished")
		// The second stream is the refusal of a restarted reflector.
		streams := [][]api.WatchEvent{{newEvent(api.EventRecord, 1, 2, 2), progress}, nil, append(listing, progress, newEvent(api.EventChange, 1, 2, 2), progress)}
		var streamCount atomic.Int32
		handleConstant(node, api.GetStatus, api.Status{Role: api.RoleReflector, IsServing: true}, nil)
		node.HandleFunc(string(api.WatchAddresses), func(writer http.ResponseWriter, _ *http.Request) {
			events := streams[min(int(streamCount.Add(1)), len(streams))-1]
			if events == nil {
				writer.Header().Set(api.ErrorCodeHeader, string(api.CodeCursorExpired))
				writer.WriteHeader(http.StatusGone)
			}
			for _, event := range events {
				_ = json.NewEncoder(writer).Encode(event) // The client may have finished.
			}
		})
		var causes []error
		err := Watch(t.Context(), []*Client{node.client}, WatchOptions{
			OnIncomplete: func(_ int, cause error) { causes = append(causes, cause) },
			OnError: func(error) error {
				if int(streamCount.Load()) >= len(streams) {
					return errFinished
				}
				return nil
			},
		}, func(api.AddressState) error { return nil })
		if !errors.Is(err, errFinished) || !slices.Equal(causes, []error{errCopyAhead, nil}) {
			t.Errorf("%s: the reports are %v with the error %v, expected one until the reflector has the record", name, causes, err)
		}
	}
}
