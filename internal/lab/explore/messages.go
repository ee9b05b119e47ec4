package explore

import (
	"reflect"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

const (
	// timerDuration exceeds each timer of a replica.Client.
	timerDuration = 2 * time.Second
	// tickDuration is the tombstone retention, and the only step of fabric time.
	tickDuration                  = 400 * time.Second
	startTime    fabric.Timestamp = 5 * fabric.Timestamp(tickDuration)
)

// addressKey is the only address.
var addressKey = fabric.Key{VNI: 1, MAC: 2}

func getFabricTime(tick uint8) fabric.Timestamp {
	return startTime.Add(time.Duration(tick) * tickDuration)
}

// version is 2n for the VM's location epoch number n, 2n+1 for the deletion of that location epoch, and zero for no record.
type version uint8

func (v version) isLive() bool { return v != 0 && v%2 == 0 }

// locationEpoch is the ground truth of the VM.
type locationEpoch struct {
	version version
	// host is the switch of its rack, and tick the time in its sequence number.
	host nodeIndex
	tick uint8
	// hasRevision means that tick is in the revision instead.
	hasRevision bool
}

func (s locationEpoch) buildRecord() fabric.Address {
	record := fabric.Address{Key: addressKey, Sequence: fabric.Sequence(getFabricTime(s.tick)) + fabric.Sequence(s.version/2), Rack: s.host.getRack()}
	if s.hasRevision {
		record.Sequence, record.Revision = fabric.Sequence(startTime)+fabric.Sequence(s.version/2), fabric.Timestamp(record.Sequence)
	}
	if !s.version.isLive() {
		record.Withdraw(getFabricTime(s.tick), false)
	}
	return record
}

func getVersion(record *fabric.Address) version {
	v := 2 * version(record.Sequence%fabric.Sequence(time.Second))
	if record.IsWithdrawn() {
		v++
	}
	return v
}

// listID identifies an immutable list in a listTable. Zero is the empty list.
type listID uint32

// listTable interns lists of messages, of batches and of disks.
type listTable struct {
	lists    [][]uint32
	appended map[[2]uint32]listID
}

func newListTable() listTable {
	return listTable{lists: make([][]uint32, 1), appended: map[[2]uint32]listID{}}
}

func (t *listTable) appendItems(list listID, items ...uint32) listID {
	for _, item := range items {
		key := [2]uint32{uint32(list), item}
		next, isKnown := t.appended[key]
		if !isKnown {
			next = listID(len(t.lists))
			t.appended[key], t.lists = next, append(t.lists, append(slices.Clip(t.lists[list]), item))
		}
		list = next
	}
	return list
}

// internTable numbers distinct values from zero.
type internTable[Key comparable, Value any] struct {
	ids    map[Key]uint32
	values []Value
}

func (t *internTable[Key, Value]) intern(key Key, value Value) uint32 {
	id, isKnown := t.ids[key]
	if !isKnown {
		if t.ids == nil {
			t.ids = map[Key]uint32{}
		}
		id = uint32(len(t.values))
		t.ids[key], t.values = id, append(t.values, value)
	}
	return id
}

// cloneMessage returns a deep copy. Senders reuse their messages, and receivers modify them.
func cloneMessage(message wire.Message) wire.Message {
	source := reflect.ValueOf(message).Elem()
	clone := reflect.New(source.Type())
	clone.Elem().Set(source)
	cloneSlices(clone.Elem())
	return clone.Interface().(wire.Message)
}

func cloneSlices(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for index := range value.NumField() {
			cloneSlices(value.Field(index))
		}
	case kind == reflect.Slice && !value.IsNil():
		value.Set(reflect.AppendSlice(reflect.Zero(value.Type()), value))
		for index := range value.Len() {
			cloneSlices(value.Index(index))
		}
	}
}
