package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

const (
	// defaultRangeSize is the size in table files of the VNIs that one goroutine scans: about 90,000 addresses.
	defaultRangeSize = 2 << 20
	// maxScanThreads leaves cores to the other processes of a large host.
	maxScanThreads = 8
)

// versionCounts is what a scan found, for the compactor.
type versionCounts struct{ liveCount, obsoleteCount int }

type rangeResult struct {
	part Contents
	versionCounts
	err error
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

func encodeSegmentStart(vni int) []byte {
	return binary.BigEndian.AppendUint32([]byte{addressPrefix}, uint32(vni))
}

// splitAddressRange returns the bounds of consecutive ranges of whole tenant segments, which cover
// every key before the bindings. The bounds only balance the work, so an estimate may fail.
func (db *database) splitAddressRange() [][]byte {
	const vniCount = int(fabric.MaxVNI) + 1
	estimateSizeBefore := func(vni int) uint64 {
		size, _ := db.pebble.EstimateDiskUsage([]byte{addressPrefix}, encodeSegmentStart(vni))
		return size
	}
	bounds, totalSize := [][]byte{nil}, estimateSizeBefore(vniCount)
	for start, size := 0, uint64(0); size+db.rangeSize < totalSize && start < vniCount-1; size = estimateSizeBefore(start) {
		start += 1 + sort.Search(vniCount-start-2, func(offset int) bool { return estimateSizeBefore(start+1+offset) >= size+db.rangeSize })
		bounds = append(bounds, encodeSegmentStart(start))
	}
	return append(bounds, []byte{bindingPrefix})
}

func (db *database) scanAddresses(lower, upper []byte) (result rangeResult) {
	var loader table.Loader
	result.obsoleteCount, result.err = db.visitKeys(lower, upper, func(key, value []byte) error {
		address, err := decodeAddress(key, value)
		if loader.Add(&address); !address.IsWithdrawn() {
			result.liveCount++
		}
		return err
	})
	result.part.Tables = loader.Finish()
	return result
}

func (db *database) scanBindings() (result rangeResult) {
	result.obsoleteCount, result.err = db.visitKeys([]byte{bindingPrefix}, []byte{bindingPrefix + 1}, func(key, value []byte) error {
		binding, err := decodeBinding(key, value)
		result.part.Bindings = append(result.part.Bindings, binding)
		return err
	})
	return result
}

// scanRecords verifies every record, on several goroutines. It calls deliver on the caller's goroutine
// with the tenant segments in ascending order, and last with the bindings. A slow deliver pauses the scan.
func (db *database) scanRecords(deliver func(part Contents)) (counts versionCounts, err error) {
	defer recoverPebblePanic(&err)
	bounds := db.splitAddressRange()
	results := make([]chan rangeResult, len(bounds))
	var scans sync.WaitGroup
	defer scans.Wait()
	startScan := func(index int) {
		results[index] = make(chan rangeResult, 1)
		scans.Go(func() {
			if index+1 < len(bounds) {
				results[index] <- db.scanAddresses(bounds[index], bounds[index+1])
			} else {
				results[index] <- db.scanBindings()
			}
		})
	}
	threadCount := min(runtime.GOMAXPROCS(0), maxScanThreads, len(results))
	for index := range threadCount {
		startScan(index)
	}
	for index := range results {
		result := <-results[index]
		if result.err != nil {
			return counts, result.err
		}
		if index+threadCount < len(results) {
			startScan(index + threadCount)
		}
		counts.liveCount, counts.obsoleteCount = counts.liveCount+result.liveCount, counts.obsoleteCount+result.obsoleteCount
		result.part.Metadata = db.metadata
		deliver(result.part)
	}
	return counts, nil
}
