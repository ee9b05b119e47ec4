package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"

	"bilvane.example/evpn/api"
)

// maxStreams bounds the goroutines that encode events for one kind of stream.
const maxStreams = 256

// HandleStream registers handler for stream. It calls send with each batch of events, and its error before the first is the
// response. ctx also ends when the node stops. send fails if the client has not read for readTimeout.
func HandleStream[Request, Event any](server *Server, stream api.Stream[Request, Event], handler func(ctx context.Context, request Request, send func([]Event) error) error) {
	var streamCount atomic.Int32
	server.mux.HandleFunc("POST "+string(stream), func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, isValid := readRequest[Request](writer, httpRequest, api.MaxRequestSize)
		if !isValid {
			return
		}
		defer streamCount.Add(-1)
		if streamCount.Add(1) > maxStreams {
			writeError(writer, httpRequest, api.Errorf(api.CodeBusy, "%d streams are already open: try again later", maxStreams))
			return
		}
		ctx, cancel := context.WithCancel(httpRequest.Context())
		defer cancel()
		defer context.AfterFunc(server.stopping, cancel)()
		output := &responseOutput{writer: writer}
		var buffer bytes.Buffer
		encoder := json.NewEncoder(&buffer)
		send := func(events []Event) error {
			for index := range events {
				if err := encoder.Encode(&events[index]); err != nil {
					return err
				}
			}
			_, err := buffer.WriteTo(output)
			return err
		}
		writer.Header().Set("Content-Type", "application/jsonl")
		var err error
		limitErr := runLongPoll(ctx, func() { err = handler(ctx, request, send) })
		if err = cmp.Or(limitErr, err); err != nil && !output.isStarted {
			writeError(writer, httpRequest, err)
		}
	})
}
