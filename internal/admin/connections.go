package admin

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/sys/driver"
)

const (
	// maxConnections bounds the goroutines that compete with the event loop, per listener.
	maxConnections = 512
	// maxLongPolls bounds, per listener, the further connections whose handler waits for an event.
	maxLongPolls = 16384
	// maxSlowConnections bounds, per listener, the further connections whose client has kept the server waiting for evictionDelay.
	// In a burst, a client that makes many handshakes at once is that slow.
	maxSlowConnections   = 4096
	evictionDelay        = 250 * time.Millisecond
	evictionPollInterval = 10 * time.Millisecond
)

// evictingListener has at most maxConnections open, besides the slow ones. At the limit of those it closes the connection whose
// client has kept it waiting longest, so slow clients lock out nobody. A running handler is never interrupted.
type evictingListener struct {
	net.Listener
	isClosed    atomic.Bool
	mutex       sync.Mutex
	connections map[*clientConnection]struct{}
	// longPollCount counts those of connections that are in runLongPoll.
	longPollCount int
}

type clientConnection struct {
	net.Conn
	listener *evictingListener
	// waitingSince is the first read or write since the last handler, or nil.
	waitingSince atomic.Pointer[time.Time]
	isInHandler  atomic.Bool
}

// limitByDescriptors reduces limit to the share 1/divisor of the files that the process may open.
func limitByDescriptors(limit, divisor int) int {
	return min(limit, max(1, driver.GetDescriptorLimit()/divisor))
}

func newEvictingListener(listener net.Listener) *evictingListener {
	return &evictingListener{Listener: listener, connections: map[*clientConnection]struct{}{}}
}

func (listener *evictingListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &clientConnection{Conn: accepted, listener: listener}
	for !listener.admitConnection(connection) {
		if listener.isClosed.Load() {
			accepted.Close()
			return nil, net.ErrClosed
		}
		time.Sleep(evictionPollInterval)
	}
	return connection, nil
}

func (listener *evictingListener) admitConnection(added *clientConnection) (isAdmitted bool) {
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	if excessCount := len(listener.connections) - listener.longPollCount - limitByDescriptors(maxConnections, 16); excessCount >= 0 {
		slowest, slowCount := listener.findSlowConnections()
		if slowCount <= excessCount {
			return false
		}
		if excessCount >= limitByDescriptors(maxSlowConnections, 16) {
			delete(listener.connections, slowest)
			slowest.Conn.Close()
		}
	}
	listener.connections[added] = struct{}{}
	return true
}

// findSlowConnections needs the mutex. slowest is nil if count is zero.
func (listener *evictingListener) findSlowConnections() (slowest *clientConnection, count int) {
	bound := time.Now().Add(-evictionDelay)
	earliest := bound
	for connection := range listener.connections {
		if since := connection.waitingSince.Load(); since != nil && since.Before(bound) && !connection.isInHandler.Load() {
			if count++; since.Before(earliest) {
				slowest, earliest = connection, *since
			}
		}
	}
	return slowest, count
}

func (listener *evictingListener) Close() error {
	listener.isClosed.Store(true)
	return listener.Listener.Close()
}

func (connection *clientConnection) startWaiting() {
	if connection.waitingSince.Load() == nil {
		connection.waitingSince.Store(new(time.Now()))
	}
}

func (connection *clientConnection) Read(buffer []byte) (int, error) {
	connection.startWaiting()
	return connection.Conn.Read(buffer)
}

func (connection *clientConnection) Write(data []byte) (int, error) {
	connection.startWaiting()
	return connection.Conn.Write(data)
}

func (connection *clientConnection) Close() error {
	connection.listener.mutex.Lock()
	delete(connection.listener.connections, connection)
	connection.listener.mutex.Unlock()
	return connection.Conn.Close()
}

type connectionKey struct{}

// attachConnection is the ConnContext of a server on an evictingListener.
func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// runHandler keeps the connection of the request with ctx from being evicted while handler runs.
func runHandler(ctx context.Context, handler func()) {
	if connection, isTracked := ctx.Value(connectionKey{}).(*clientConnection); isTracked {
		connection.isInHandler.Store(true)
		defer connection.isInHandler.Store(false)
		defer connection.waitingSince.Store(nil)
	}
	handler()
}

// runLongPoll is runHandler for a handler that may wait for minutes. Its connection does not count towards
// maxConnections meanwhile, so such handlers lock out no other request. It fails at their own limit.
func runLongPoll(ctx context.Context, handler func()) error {
	if connection, isTracked := ctx.Value(connectionKey{}).(*clientConnection); isTracked {
		defer connection.listener.addLongPolls(-1)
		if limit := limitByDescriptors(maxLongPolls, 4); connection.listener.addLongPolls(1) > limit {
			return api.Errorf(api.CodeBusy, "%d requests are already waiting: try again later", limit)
		}
	}
	runHandler(ctx, handler)
	return nil
}

func (listener *evictingListener) addLongPolls(delta int) (count int) {
	listener.mutex.Lock()
	defer listener.mutex.Unlock()
	listener.longPollCount += delta
	return listener.longPollCount
}
