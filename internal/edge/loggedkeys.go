package edge

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// minLoggedKeyGrowth is the least number of keys that are added between two passes of pruneKeys.
const minLoggedKeyGrowth = 1024

// loggedKeys has each key whose last entry in the record log is a tombstone, or is from the previous process. The table does not tell those:
// it loses a record by a leave, a collection or the reduction to a partial table. The zero value is empty.
type loggedKeys struct {
	// bySegment holds the watermark above which the entry is no longer needed.
	bySegment map[fabric.VNI]map[fabric.MAC]fabric.Timestamp
	// keptCount is keyCount after the last pass of pruneKeys.
	keyCount, keptCount int
}

func (keys *loggedKeys) hasKey(key fabric.Key) bool {
	_, isKnown := keys.bySegment[key.VNI][key.MAC]
	return isKnown
}

func (keys *loggedKeys) addRecord(record *fabric.Address) {
	if keys.bySegment == nil {
		keys.bySegment = map[fabric.VNI]map[fabric.MAC]fabric.Timestamp{}
	}
	segment := keys.bySegment[record.VNI]
	if segment == nil {
		segment = map[fabric.MAC]fabric.Timestamp{}
		keys.bySegment[record.VNI] = segment
	}
	previousCount := len(segment)
	segment[record.MAC] = max(record.GetClaimTime(), (fabric.Timestamp(record.WithdrawnAt)+1)*fabric.Timestamp(time.Second))
	keys.keyCount += len(segment) - previousCount
}

func (keys *loggedKeys) deleteKey(key fabric.Key) {
	if !keys.hasKey(key) {
		return
	}
	keys.keyCount--
	if delete(keys.bySegment[key.VNI], key.MAC); len(keys.bySegment[key.VNI]) == 0 {
		delete(keys.bySegment, key.VNI)
	}
}

// pruneKeys deletes the keys whose entries precede watermark, once keyCount has doubled. It passes each to cancelEntry.
func (keys *loggedKeys) pruneKeys(watermark fabric.Timestamp, cancelEntry func(fabric.Key)) {
	if keys.keyCount < 2*keys.keptCount+minLoggedKeyGrowth {
		return
	}
	for vni, segment := range keys.bySegment {
		for mac, neededUntil := range segment {
			if key := (fabric.Key{VNI: vni, MAC: mac}); neededUntil < watermark {
				keys.deleteKey(key)
				cancelEntry(key)
			}
		}
	}
	keys.keptCount = keys.keyCount
}
