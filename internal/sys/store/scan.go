package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/replication/table"
)

// defaultPartLength is the number of addresses after which a scan delivers its whole tenant segments.
const defaultPartLength = 1 << 17

// versionCounts is the compactor's state.
type versionCounts struct {
	// obsoleteCount estimates the stored versions beyond the table's liveCount addresses.
	obsoleteCount, liveCount int
}

// scanSummary is what commits need to know of the records.
type scanSummary struct {
	versionCounts
	segments segmentSet
}

// visitKeys calls visit for each key from lower up to upper, and returns the number of obsolete versions between them.
func (db *database) visitKeys(lower, upper []byte, visit func(key, value []byte) error) (obsoleteCount int, err error) {
	defer recoverPebblePanic(&err)
	iterator, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	keyCount := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keyCount++
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if err != nil {
			return 0, err
		}
	}
	return int(iterator.Stats().InternalStats.PointCount) - keyCount, nil
}

// readMetadata verifies that the history of commits has no hole.
func (db *database) readMetadata() error {
	hasOrigin, metadataCount := false, 0
	_, err := db.visitKeys([]byte{bindingPrefix + 1}, nil, func(key, value []byte) (err error) {
		switch {
		case key[0] == metadataPrefix:
			db.commitNumber, db.metadata, err = decodeMetadata(key, value)
			metadataCount++
		case len(key) == 1 && key[0] == originPrefix:
			hasOrigin = true
		case key[0] == networkPrefix, len(key) == 1 && key[0] == votesPrefix:
		default:
			err = fmt.Errorf("unknown key %x", key)
		}
		return err
	})
	if err != nil || hasOrigin && metadataCount == 1 {
		return err
	}
	if !hasOrigin && metadataCount == 0 {
		_, err := db.visitKeys(nil, nil, func(key, _ []byte) error { return fmt.Errorf("key %x belongs to no commit", key) })
		return err
	}
	return fmt.Errorf("commits before number %d are missing", db.commitNumber)
}

// scanRecords verifies every record. It calls deliver with the tenant segments in ascending order, and
// with the bindings in the last part.
func (db *database) scanRecords(deliver func(part Contents)) (summary scanSummary, err error) {
	networks, err := db.readNetworks()
	if err != nil {
		return summary, err
	}
	votes, err := db.readVotes()
	if err != nil {
		return summary, err
	}
	var loader table.Loader
	var address fabric.Address
	pendingCount, lastVNI := 0, fabric.VNI(0)
	addAddress := func(address *fabric.Address) {
		if pendingCount >= db.partLength && address.VNI != lastVNI {
			deliver(Contents{Tables: loader.Finish(), Networks: networks, Votes: votes, Metadata: db.metadata})
			pendingCount = 0
		}
		if loader.Add(address); !address.IsWithdrawn() {
			summary.liveCount++
		}
		pendingCount, lastVNI = pendingCount+1, address.VNI
	}
	summary.segments = segmentSet{}
	discardedBefore := db.discardedCount.Load()
	if _, err = db.visitKeys(nil, []byte{format1AddressPrefix}, func(key, value []byte) error {
		vni, err := decodeSegmentKey(key)
		if err := errors.Join(err, checkChangeList(value)); err != nil {
			return err
		}
		summary.segments[vni] = struct{}{}
		for change := range splitChanges(value) {
			if !isDeletion(change) {
				address = decodeChange(vni, change)
				addAddress(&address)
			}
		}
		return nil
	}); err != nil {
		return summary, err
	}
	if err := db.visitFormat1Addresses(addAddress); err != nil {
		return summary, err
	}
	last := Contents{Tables: loader.Finish(), Networks: networks, Votes: votes, Metadata: db.metadata}
	if summary.obsoleteCount, err = db.visitKeys([]byte{bindingPrefix}, []byte{bindingPrefix + 1}, func(key, value []byte) error {
		binding, err := decodeBinding(key, value)
		last.Bindings = append(last.Bindings, binding)
		return err
	}); err != nil {
		return summary, err
	}
	summary.obsoleteCount += int(db.discardedCount.Load() - discardedBefore)
	deliver(last)
	return summary, nil
}

func (db *database) readNetworks() (records []*vrf.Record, err error) {
	_, err = db.visitKeys([]byte{networkPrefix}, []byte{networkPrefix + 1}, func(key, value []byte) error {
		record, rest, err := vrf.DecodeRecord(value)
		if err != nil || len(rest) > 0 || !bytes.HasPrefix(value, key[1:]) {
			return fmt.Errorf("invalid network record: key %x, value %x", key, value)
		}
		records = append(records, record)
		return nil
	})
	return records, err
}
