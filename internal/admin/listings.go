package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync/atomic"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const (
	// maxSmallListing is the largest limit of a listing that needs no turn.
	maxSmallListing = 1000
	// maxConcurrentListings bounds the larger ones that are being read from the tables, or encoded.
	maxConcurrentListings = 2
	// maxUnreadListingBytes bounds their responses that clients have not read. Those of up to listingChunkSize are exempt.
	maxUnreadListingBytes = 128 << 20
	// listingChunkSize is what a client must read per readTimeout.
	listingChunkSize = 256 << 10
)

// listingLimiter bounds the memory and the CPU time of large listings. No turn waits for a client.
type listingLimiter struct {
	turns       chan struct{}
	unreadBytes atomic.Int64
}

// isLargeListing reports whether the response to request may have more than maxSmallListing records.
func isLargeListing(request any) bool {
	switch request := request.(type) {
	case api.AddressFilter:
		return request.Limit > maxSmallListing && request.MAC == 0 && request.IP == fabric.IP{}
	case api.PageRequest:
		return isLargeListing(request.AddressFilter)
	case api.NetworkFilter:
		return (request.Limit > maxSmallListing || request.Limit == 0) && request.Network == "" && request.VNI == 0
	case api.RouteFilter:
		return (request.Limit > maxSmallListing || request.Limit == 0) && request.MAC == 0 && !request.IP.IsValid()
	}
	return false
}

// serveListing answers with the result of handler.
func (limiter *listingLimiter) serveListing(writer http.ResponseWriter, httpRequest *http.Request, handler func() (any, error)) (writeErr error) {
	var body []byte
	var err error
	runHandler(httpRequest.Context(), func() { body, err = limiter.encodeListing(httpRequest.Context(), handler) })
	if size := int64(len(body)); size > listingChunkSize {
		if unreadBytes := limiter.unreadBytes.Add(size); unreadBytes > max(size, maxUnreadListingBytes) {
			limiter.unreadBytes.Add(-size)
			err = api.Errorf(api.CodeBusy, "clients have not read %d bytes of other listings: try again later, or with a limit of %d", unreadBytes-size, maxSmallListing)
		} else {
			defer limiter.unreadBytes.Add(-size)
		}
	}
	if err != nil {
		writeError(writer, httpRequest, err)
		return nil
	}
	writer.Header().Set("Content-Type", "application/json")
	output := &responseOutput{writer: writer}
	for chunk := range slices.Chunk(body, listingChunkSize) {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (limiter *listingLimiter) encodeListing(ctx context.Context, handler func() (any, error)) ([]byte, error) {
	select {
	case limiter.turns <- struct{}{}:
		defer func() { <-limiter.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	response, err := handler()
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	err = json.NewEncoder(&body).Encode(response)
	return body.Bytes(), err
}
