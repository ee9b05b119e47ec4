package explore

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"bilvane.example/evpn/api/fabric"
)

// ignoredFields holds the product's fields that affect no later output under the hosts' parameters: counters,
// buffers, caches and rate limits. The hosts mark theirs with the tag `explore:"-"`.
var ignoredFields = map[string][]string{
	"Server":            {"Counters", "chunk", "output", "receipts", "sortedVNIs", "recipients", "outputCost"},
	"logChunk":          {"recipients", "forSwitches"},
	"stream":            {"markedFrom"},
	"ServerConfig":      {"Observer"},
	"unverifiedRecords": {"reviewedAt"},
	"suspicion":         {"askedAt"},
	"Barriers":          {"config", "nextGroupAt"},
	"group":             {"askedAt", "attemptCount"},
	"BarrierState":      {"confirmedAt"},
	"absence":           {"timing"},
	"marker":            {"acknowledgedAt"},
	"round":             {"openedAt", "switchIndex"},
	"attempt":           {"startedAt"},
	"Tracker":           {"omissions"},
	"Client":            {"chunk"},
	"unloggedChanges":   {"latestAt", "creations", "copies", "byRack"},
	"RecentFilter":      {"addedCount", "periodStart"},
	"Index":             {"seed"},
	"RackSet":           {"filter"},
}

var instantType, wordsType = reflect.TypeFor[fabric.Instant](), reflect.TypeFor[[]uint64]()

type fingerprint [16]byte

// hasher computes the fingerprint of an object graph by reflection. It replaces each past instant by its rank,
// because the code only compares them.
type hasher struct {
	buffer   []byte
	instants []fabric.Instant
	pointers []pointer
	layouts  map[reflect.Type]*layout
}

type pointer struct {
	address uintptr
	target  reflect.Type
}

// layout lists the fields of a struct type that count.
type layout struct {
	fields []int
	// isIndex means a table.Index, whose only key is in a random slot.
	isIndex bool
}

func (h *hasher) computeFingerprint(root any, now fabric.Instant) fingerprint {
	h.buffer, h.instants, h.pointers = h.buffer[:0], h.instants[:0], h.pointers[:0]
	h.addValue(reflect.ValueOf(&root).Elem())
	ranks := slices.Compact(slices.Sorted(slices.Values(append(h.instants, 0))))
	for _, instant := range h.instants {
		if rank, _ := slices.BinarySearch(ranks, instant); instant <= now {
			h.addInteger(2 * uint64(rank))
		} else {
			h.addInteger(2*uint64(instant/fabric.Instant(tickDuration)) + 1)
		}
	}
	sum := sha256.Sum256(h.buffer)
	return fingerprint(sum[:])
}

func (h *hasher) addInteger(value uint64) { h.buffer = binary.AppendUvarint(h.buffer, value) }

func (h *hasher) addBool(value bool) {
	if value {
		h.addInteger(1)
	} else {
		h.addInteger(0)
	}
}

func (h *hasher) addValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		h.addBool(value.Bool())
	case kind == reflect.String:
		h.addInteger(uint64(value.Len()))
		h.buffer = append(h.buffer, value.String()...)
	case value.CanUint():
		h.addInteger(value.Uint())
	case kind == reflect.Int64 && value.Type() == instantType:
		h.instants = append(h.instants, fabric.Instant(value.Int()))
	case value.CanInt():
		h.addInteger(uint64(value.Int()))
	case kind == reflect.Struct:
		h.addStruct(value)
	case kind == reflect.Slice && value.Type() == wordsType:
		// Most of the time would go into the 1,024 slots of a table.RecentFilter.
		h.addWords(unsafe.Slice((*uint64)(value.UnsafePointer()), value.Len()))
	case kind == reflect.Slice || kind == reflect.Array:
		h.addInteger(uint64(value.Len()))
		h.addElements(value, true)
	case kind == reflect.Map:
		h.addMap(value)
	case kind == reflect.Pointer:
		h.addPointer(value)
	case kind == reflect.Interface:
		if h.addBool(value.IsNil()); !value.IsNil() {
			h.buffer = append(h.buffer, value.Elem().Type().String()...)
			h.addValue(value.Elem())
		}
	default:
		panic("explore: no fingerprint for type " + value.Type().String())
	}
}

// addWords omits zero words. The race detector would multiply its cost.
//
//go:norace
func (h *hasher) addWords(words []uint64) {
	for index, word := range words {
		if word != 0 {
			h.addInteger(word)
			h.addInteger(uint64(index))
		}
	}
	h.addInteger(0)
	h.addInteger(uint64(len(words)))
}

// addElements omits zero elements, which most of a log consists of.
func (h *hasher) addElements(value reflect.Value, isOrdered bool) {
	for index := range value.Len() {
		if element := value.Index(index); !element.IsZero() {
			if h.addBool(true); isOrdered {
				h.addInteger(uint64(index))
			}
			h.addValue(element)
		}
	}
	h.addBool(false)
}

func (h *hasher) addMap(value reflect.Value) {
	keys := value.MapKeys()
	slices.SortFunc(keys, func(left, right reflect.Value) int { return strings.Compare(fmt.Sprint(left), fmt.Sprint(right)) })
	h.addInteger(uint64(len(keys)))
	for _, key := range keys {
		h.addValue(key)
		h.addValue(value.MapIndex(key))
	}
}

func (h *hasher) addPointer(value reflect.Value) {
	if h.addBool(value.IsNil()); value.IsNil() {
		return
	}
	visited := pointer{value.Pointer(), value.Type()}
	index := slices.Index(h.pointers, visited)
	if h.addInteger(uint64(index + 1)); index < 0 {
		h.pointers = append(h.pointers, visited)
		h.addValue(value.Elem())
	}
}

func (h *hasher) addStruct(value reflect.Value) {
	l := h.getLayout(value.Type())
	for _, index := range l.fields {
		if field := value.Field(index); l.isIndex && field.Kind() == reflect.Slice {
			h.addElements(field, false)
		} else {
			h.addValue(field)
		}
	}
}

func (h *hasher) getLayout(structType reflect.Type) *layout {
	if l := h.layouts[structType]; l != nil {
		return l
	}
	name, _, _ := strings.Cut(structType.Name(), "[")
	l := &layout{isIndex: name == "Index"}
	for index := range structType.NumField() {
		if field := structType.Field(index); field.Tag.Get("explore") != "-" && !slices.Contains(ignoredFields[name], field.Name) {
			l.fields = append(l.fields, index)
		}
	}
	if h.layouts == nil {
		h.layouts = map[reflect.Type]*layout{}
	}
	h.layouts[structType] = l
	return l
}
