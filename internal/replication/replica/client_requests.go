package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A reflector keeps a switch's key filters between sessions. So a feed that returns is asked only for the keys that it has
// missed: those that were resolved without it, and those that it had not answered (journal/returning-sessions.md).

// maxMissedKeyCount bounds the keys that wait for an absent feed. Beyond it, their imports are repaired instead.
const maxMissedKeyCount = 1 << 13

// keyRequests holds the keys that one feed has yet to answer. It outlives sessions.
type keyRequests struct {
	// sent is in the order of the answers. unsent is sent at the next Flush, which with isUrgent must not wait.
	sent, unsent []wire.Keys
	isUrgent     bool
	// keyCount counts the keys of both lists. Until the first missedCount of them are answered, the stream may
	// have omitted changes of any age.
	keyCount, missedCount int
}

func countKeys(keys *wire.Keys) int { return len(keys.MACs) + len(keys.IPs) }

func (requests *keyRequests) addKey(vni fabric.VNI, key lookupKey) {
	index := slices.IndexFunc(requests.unsent, func(keys wire.Keys) bool { return keys.VNI == vni })
	if index < 0 {
		index, requests.unsent = len(requests.unsent), append(requests.unsent, wire.Keys{VNI: vni})
	}
	key.appendTo(&requests.unsent[index])
	requests.keyCount++
}

func (requests *keyRequests) addKeys(keys wire.Keys) {
	if count := countKeys(&keys); count > 0 {
		requests.unsent, requests.keyCount = append(requests.unsent, keys), requests.keyCount+count
	}
}

func (requests *keyRequests) sendUnsent(transport Transport) {
	for _, keys := range requests.unsent {
		transport.Send(&wire.Lookup{Keys: keys})
	}
	requests.sent, requests.unsent, requests.isUrgent = append(requests.sent, requests.unsent...), nil, false
}

// removeAnswered follows a wire.LookupComplete, which is about the first keys of the oldest request.
func (requests *keyRequests) removeAnswered(answered *wire.Keys) {
	if len(requests.sent) == 0 {
		return
	}
	oldest := &requests.sent[0]
	count := countKeys(oldest)
	oldest.MACs, oldest.IPs = oldest.MACs[min(len(answered.MACs), len(oldest.MACs)):], oldest.IPs[min(len(answered.IPs), len(oldest.IPs)):]
	count -= countKeys(oldest)
	requests.keyCount, requests.missedCount = requests.keyCount-count, max(0, requests.missedCount-count)
	if countKeys(oldest) == 0 {
		*oldest, requests.sent = wire.Keys{}, requests.sent[1:]
	}
}

// requeueSent follows the end of the session.
func (requests *keyRequests) requeueSent() {
	requests.sent, requests.unsent, requests.isUrgent = nil, append(requests.sent, requests.unsent...), false
}

// hasMissedKeys reports whether the stream may lack an old change of a key that some partial import has resolved.
func (f *Feed) hasMissedKeys() bool { return f.requests.missedCount > 0 }

// recordMissedKeys follows the growth of f.requests.unsent while the session does not work.
func (f *Feed) recordMissedKeys() {
	requests := &f.requests
	if requests.keyCount > maxMissedKeyCount {
		for index := range requests.unsent {
			keys := &requests.unsent[index]
			if imported := f.client.host.FindImport(keys.VNI); imported != nil && imported.IsPartial() {
				f.addRequest(keys.VNI, repairRequest)
			}
			requests.keyCount -= countKeys(keys)
		}
		requests.unsent = nil
	}
	requests.missedCount = requests.keyCount
}
