// Package malformed logs the invalid BGP messages of a peer.
package malformed

import (
	"encoding/hex"
	"log/slog"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// A peer's malformed messages are logged at logRate a second, after a burst of logBurst.
const logRate, logBurst = 1, 64

// Message is an invalid message of an established session.
type Message struct {
	Peer fabric.RouterID
	Type bgp.MessageType
	Body []byte
	// Action is what the receiver does about it.
	Action string
	Cause  error
}

// Log limits the log lines of one peer. The zero value is ready.
type Log struct{ bucket fabric.TokenBucket }

// WriteMessage logs the whole message, and the NLRI of an UPDATE (RFC 7606 section 6).
func (log *Log) WriteMessage(now fabric.Instant, logger *slog.Logger, message Message) {
	remaining, hasToken := log.bucket.Take(now, logRate, logBurst)
	if !hasToken {
		return
	}
	log.bucket = remaining
	logger = logger.With("peer", message.Peer, "action", message.Action, "cause", message.Cause)
	encoded := hex.EncodeToString(bgp.AppendMessage(nil, message.Type, message.Body))
	if message.Type != bgp.TypeUpdate {
		logger.Error("malformed message", "message", encoded)
		return
	}
	var update bgp.Update
	_ = update.Parse(message.Body) // It keeps the NLRI that precede an error, and Cause has the error.
	logger.Error("malformed UPDATE", "nlri", hex.EncodeToString(update.Reach), "withdrawn_nlri", hex.EncodeToString(update.Unreach), "update", encoded)
}
