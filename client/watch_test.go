package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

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
