package linkstate

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// union holds the IDs that some record lists. An update compares each record's list with its previous one, and merges only the differences.
type union struct {
	// ids is ascending, and modified by each update.
	ids              []fabric.RouterID
	countByID        map[fabric.RouterID]int32
	listsByReflector map[fabric.RouterID][]fabric.RouterID
}

// update takes the ascending list of each of records, which must not be modified afterwards.
func (u *union) update(records []*wire.Adjacency, getList func(*wire.Adjacency) []fabric.RouterID) {
	if u.countByID == nil {
		u.countByID, u.listsByReflector = map[fabric.RouterID]int32{}, map[fabric.RouterID][]fabric.RouterID{}
	}
	for _, record := range records {
		u.replaceList(record.Reflector, getList(record))
	}
	if len(u.listsByReflector) == len(records) {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(u.listsByReflector)) {
		if !slices.ContainsFunc(records, func(record *wire.Adjacency) bool { return record.Reflector == id }) {
			u.replaceList(id, nil)
			delete(u.listsByReflector, id)
		}
	}
}

func (u *union) replaceList(reflector fabric.RouterID, list []fabric.RouterID) {
	previous := u.listsByReflector[reflector]
	if u.listsByReflector[reflector] = list; len(list) == len(previous) && (len(list) == 0 || &list[0] == &previous[0]) {
		return
	}
	var added, removed []fabric.RouterID
	for _, id := range fabric.SubtractSorted(list, previous) {
		if u.countByID[id]++; u.countByID[id] == 1 {
			added = append(added, id)
		}
	}
	for _, id := range fabric.SubtractSorted(previous, list) {
		if u.countByID[id]--; u.countByID[id] == 0 {
			delete(u.countByID, id)
			removed = append(removed, id)
		}
	}
	u.ids = UpdateSorted(u.ids, added, removed)
}
