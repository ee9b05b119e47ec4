package mtls

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
)

const testConnection node.ConnectionID = 1

var (
	clientIdentity = node.Identity{Role: node.CertifiedSwitch, RouterID: 0x0a000001}
	serverIdentity = node.Identity{Role: node.CertifiedReflector, RouterID: 0x0aff0001}
)

// endpoint records what its layer passes down and up.
type endpoint struct {
	node.Network
	node.Machine
	layer          *Layer
	sent, received []byte
	isDisconnected bool
}

func (*endpoint) Dial(fabric.Endpoint) node.ConnectionID                           { return testConnection }
func (*endpoint) Close(node.ConnectionID)                                          {}
func (*endpoint) HandleConnect(fabric.Instant, node.ConnectionID, fabric.Endpoint) {}
func (*endpoint) Advance(fabric.Instant) fabric.Instant                            { return fabric.Never }
func (end *endpoint) HandleDisconnect(fabric.Instant, node.ConnectionID)           { end.isDisconnected = true }
func (end *endpoint) Write(_ node.ConnectionID, data []byte)                       { end.sent = append(end.sent, data...) }

func (end *endpoint) HandleStream(_ fabric.Instant, _ node.ConnectionID, data []byte) {
	end.received = append(end.received, data...)
}

// newEndpoint trusts the authority in trustedDirectory, and has a certificate of that in issuerDirectory.
func newEndpoint(t testing.TB, issuerDirectory, trustedDirectory string, identity node.Identity) *endpoint {
	t.Helper()
	end := &endpoint{}
	for _, directory := range []string{issuerDirectory, trustedDirectory} {
		authority, err := pki.OpenAuthority(directory)
		if err != nil {
			t.Fatal(err)
		}
		path, err := authority.Issue(identity, pki.DefaultValidity)
		if err != nil {
			t.Fatal(err)
		}
		config, err := pki.LoadConfig(authority.GetCertificatePath(), path, identity)
		if err != nil {
			t.Fatal(err)
		}
		if end.layer != nil {
			config.Certificates = end.layer.getConfig().Certificates
		}
		end.layer = New(func() *tls.Config { return config }, end, slog.New(slog.DiscardHandler))
	}
	end.layer.Machine = end
	t.Cleanup(end.layer.Release)
	return end
}

func connect(client, server *endpoint) {
	client.layer.HandleConnect(0, client.layer.Dial(fabric.Endpoint{}), fabric.Endpoint{})
	server.layer.HandleConnect(0, testConnection, fabric.Endpoint{})
}

func transferBytes(from, to *endpoint, chunkSize int) {
	from.layer.Advance(0)
	for chunk := range slices.Chunk(from.sent, chunkSize) {
		to.layer.HandleStream(0, testConnection, chunk)
	}
	from.sent = from.sent[:0]
}

func exchangeBytes(client, server *endpoint, chunkSize int) {
	for range 3 {
		transferBytes(client, server, chunkSize)
		transferBytes(server, client, chunkSize)
	}
}

func TestBytesArriveInOrderAtAnySplit(t *testing.T) {
	directory := t.TempDir()
	for _, chunkSize := range []int{1, 7, 1500, 1 << 16} {
		client, server := newEndpoint(t, directory, directory, clientIdentity), newEndpoint(t, directory, directory, serverIdentity)
		connect(client, server)
		var expected []byte
		// The first round is written before the handshake.
		for range 2 {
			for _, size := range []int{19, 1000, 1500, 40000, 19} {
				message := make([]byte, size)
				rand.Read(message)
				expected = append(expected, message...)
				client.layer.Write(testConnection, message)
				server.layer.WriteShared(testConnection, message)
				if bytes.Contains(client.sent, message) {
					t.Fatal("plaintext was sent")
				}
			}
			exchangeBytes(client, server, chunkSize)
		}
		if !bytes.Equal(server.received, expected) || !bytes.Equal(client.received, expected) {
			t.Errorf("chunk size %d: received %d and %d bytes that differ from the %d sent", chunkSize, len(server.received), len(client.received), len(expected))
		}
		if err := node.CheckIdentity(server.layer, testConnection, clientIdentity); err != nil {
			t.Error(err)
		}
		if err := node.CheckIdentity(client.layer, testConnection, serverIdentity); err != nil {
			t.Error(err)
		}
		if node.CheckIdentity(server.layer, testConnection, node.Identity{Role: node.CertifiedReflector, RouterID: clientIdentity.RouterID}) == nil {
			t.Error("a switch's certificate passed for a reflector's")
		}
	}
}

func TestCertificateOfAnotherAuthorityIsRefused(t *testing.T) {
	trusted, other := t.TempDir(), t.TempDir()
	for _, issuers := range [][2]string{{other, trusted}, {trusted, other}} {
		client, server := newEndpoint(t, issuers[0], trusted, clientIdentity), newEndpoint(t, issuers[1], trusted, serverIdentity)
		connect(client, server)
		client.layer.Write(testConnection, []byte("OPEN"))
		exchangeBytes(client, server, 1500)
		if len(server.received) > 0 || !client.isDisconnected || !server.isDisconnected || server.layer.GetCounters().Failures != 1 {
			t.Errorf("received %q, disconnected %v and %v, expected both ends to fail", server.received, client.isDisconnected, server.isDisconnected)
		}
	}
}

func TestCorruptRecordEndsConnection(t *testing.T) {
	directory := t.TempDir()
	client, server := newEndpoint(t, directory, directory, clientIdentity), newEndpoint(t, directory, directory, serverIdentity)
	connect(client, server)
	exchangeBytes(client, server, 1500)
	client.layer.Write(testConnection, []byte("UPDATE"))
	client.layer.Advance(0)
	client.sent[len(client.sent)-1] ^= 1
	if transferBytes(client, server, 1500); len(server.received) > 0 || !server.isDisconnected {
		t.Errorf("received %q, disconnected %v", server.received, server.isDisconnected)
	}
}

func FuzzAcceptedInputIsNeverAuthenticated(f *testing.F) {
	directory := f.TempDir()
	client, server := newEndpoint(f, directory, directory, clientIdentity), newEndpoint(f, directory, directory, serverIdentity)
	connect(client, server)
	server.layer.Close(testConnection)
	f.Add(client.sent)
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		server.received, server.sent = nil, nil
		server.layer.HandleConnect(0, testConnection, fabric.Endpoint{})
		defer server.layer.Close(testConnection)
		server.layer.HandleStream(0, testConnection, data)
		isPlain := len(data) > 0 && data[0] != handshakeRecordType
		if _, isAuthenticated := server.layer.GetIdentity(testConnection); isAuthenticated || isPlain != (len(server.received) > 0) {
			t.Errorf("authenticated %v, received %d bytes", isAuthenticated, len(server.received))
		}
	})
}

func BenchmarkHandshake(b *testing.B) {
	directory := b.TempDir()
	client, server := newEndpoint(b, directory, directory, clientIdentity), newEndpoint(b, directory, directory, serverIdentity)
	for b.Loop() {
		connect(client, server)
		exchangeBytes(client, server, 1<<16)
		client.layer.Close(testConnection)
		server.layer.Close(testConnection)
	}
}

func BenchmarkRecord(b *testing.B) {
	for name, size := range map[string]int{"200B": 200, "64KiB": 64 << 10} {
		b.Run(name, func(b *testing.B) {
			directory, message := b.TempDir(), make([]byte, size)
			client, server := newEndpoint(b, directory, directory, clientIdentity), newEndpoint(b, directory, directory, serverIdentity)
			connect(client, server)
			exchangeBytes(client, server, 1<<16)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				server.layer.WriteShared(testConnection, message)
				transferBytes(server, client, 1<<16)
				client.received = client.received[:0]
			}
		})
	}
}

func TestHandshakeIsQueuedUntilRefreshEnds(t *testing.T) {
	directory := t.TempDir()
	client, server := newEndpoint(t, directory, directory, clientIdentity), newEndpoint(t, directory, directory, serverIdentity)
	var finishRefresh func(fabric.Instant)
	server.layer.RefreshConfig = func(onDone func(fabric.Instant)) { finishRefresh = onDone }
	connect(client, server)
	if transferBytes(client, server, maxRecordSize); !server.layer.HasQueuedHandshake() {
		t.Fatal("no handshake is queued after the ClientHello")
	}
	server.layer.Close(testConnection)
	if finishRefresh(0); server.layer.HasQueuedHandshake() {
		t.Error("a handshake is queued after the refresh of a closed connection")
	}
}
