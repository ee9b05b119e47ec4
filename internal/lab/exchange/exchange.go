// Package exchange passes data between the hosts that check one run. A host publishes a value under a topic, and
// the others fetch it over HTTP. A request names only its sender and a topic.
package exchange

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	retryInterval = 50 * time.Millisecond
	// parallelFetchCount bounds the memory of the values that Gather has not handled yet.
	parallelFetchCount = 8
	// shutdownTimeout bounds the wait for the responses in progress.
	shutdownTimeout = 10 * time.Second
	maxErrorBytes   = 4096
	// finalTopic is never published: its request ends when the first host closes.
	finalTopic = "end"
)

var errClosed = errors.New("it has finished")

// Peer is one host.
type Peer struct {
	Name    string
	Address netip.AddrPort
}

// Exchange is one host's end. Its methods are safe for concurrent use.
type Exchange struct {
	// Self is this host's index among the peers.
	Self  int
	peers []Peer
	// hasStarted is indexed by peer. It is set by a request or a reply, and ends the retries.
	hasStarted   []atomic.Bool
	joinDeadline time.Time
	server       *http.Server
	client       *http.Client
	ctx          context.Context
	cancel       context.CancelCauseFunc
	// mutex guards topics.
	mutex  sync.Mutex
	topics map[string]*topic
}

type topic struct {
	// published is closed once data is set.
	published chan struct{}
	data      []byte
}

// Start serves this host's topics on listener. The other peers have joinTimeout to start. The caller calls Close.
func Start(ctx context.Context, listener net.Listener, peers []Peer, self int, joinTimeout time.Duration) *Exchange {
	e := &Exchange{
		Self: self, peers: peers, hasStarted: make([]atomic.Bool, len(peers)), joinDeadline: time.Now().Add(joinTimeout), topics: map[string]*topic{},
		client: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	e.ctx, e.cancel = context.WithCancelCause(ctx)
	e.server = &http.Server{Handler: http.HandlerFunc(e.serveTopic), ReadHeaderTimeout: time.Minute}
	go func() { e.cancel(e.server.Serve(listener)) }()
	return e
}

func (e *Exchange) getTopic(name string) *topic {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.topics[name] == nil {
		e.topics[name] = &topic{published: make(chan struct{})}
	}
	return e.topics[name]
}

func (e *Exchange) serveTopic(response http.ResponseWriter, request *http.Request) {
	sender, err := strconv.Atoi(request.URL.Query().Get("from"))
	if err != nil || sender < 0 || sender >= len(e.peers) {
		http.Error(response, "from: expected the index of a host", http.StatusBadRequest)
		return
	}
	e.hasStarted[sender].Store(true)
	requested := e.getTopic(strings.TrimPrefix(request.URL.Path, "/"))
	select {
	case <-requested.published:
		_, _ = response.Write(requested.data) // The client reports a broken connection.
	case <-e.ctx.Done():
		http.Error(response, context.Cause(e.ctx).Error(), http.StatusGone)
	case <-request.Context().Done():
	}
}

// Publish makes value available under name, which it must not have been called with before.
func (e *Exchange) Publish(name string, value any) error {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(value); err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	published := e.getTopic(name)
	published.data = buffer.Bytes()
	close(published.published)
	return nil
}

// Fetch waits until the peer has published name, and decodes it into value.
func (e *Exchange) Fetch(peer int, name string, value any) error {
	return e.fetchValue(e.ctx, peer, name, value)
}

func (e *Exchange) fetchValue(ctx context.Context, peer int, name string, value any) error {
	response, err := e.requestTopic(ctx, peer, name)
	if err == nil {
		if response.StatusCode == http.StatusOK {
			err = gob.NewDecoder(response.Body).Decode(value)
		} else {
			message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
			err = errors.New(strings.TrimSpace(string(message)))
		}
		err = errors.Join(err, response.Body.Close())
	}
	if err != nil {
		return fmt.Errorf("fetch %s from host %s: %w", name, e.peers[peer].Name, err)
	}
	return nil
}

func (e *Exchange) requestTopic(ctx context.Context, peer int, name string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%v/%s?from=%d", e.peers[peer].Address, name, e.Self), nil)
	if err != nil {
		return nil, err
	}
	for {
		isLastAttempt := e.hasStarted[peer].Load()
		response, err := e.client.Do(request)
		if err == nil {
			e.hasStarted[peer].Store(true)
		}
		if err == nil || isLastAttempt || ctx.Err() != nil || time.Now().After(e.joinDeadline) {
			return response, err
		}
		time.Sleep(retryInterval)
	}
}

// Gather calls handle, one call at a time, with what each other peer has published under name.
func Gather[Value any](e *Exchange, name string, handle func(peer int, value Value) error) error {
	group, ctx := errgroup.WithContext(e.ctx)
	group.SetLimit(parallelFetchCount)
	var mutex sync.Mutex
	for offset := 1; offset < len(e.peers); offset++ {
		// Each host starts with another peer, which spreads the load.
		peer := (e.Self + offset) % len(e.peers)
		group.Go(func() error {
			var value Value
			if err := e.fetchValue(ctx, peer, name, &value); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			return handle(peer, value)
		})
	}
	return group.Wait()
}

// Close reports failure, if not nil, to the peers that wait for a topic. Without one, a host serves until the first host has closed.
func (e *Exchange) Close(failure error) {
	if failure == nil && e.Self != 0 {
		_ = e.Fetch(0, finalTopic, nil) // It always fails, and the first host prints its own result.
	}
	if failure == nil {
		failure = errClosed
	}
	e.cancel(failure)
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if e.server.Shutdown(ctx) != nil {
		_ = e.server.Close() // The listener is closed already.
	}
}
