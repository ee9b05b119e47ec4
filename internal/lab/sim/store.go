package sim

import (
	"maps"
	"slices"
	"syscall"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/table"
)

// maxLoadDelayRatio is the time to read one part of a disk over that of a commit.
const maxLoadDelayRatio = 4

// disk holds what a reflector has committed. The zero value is an empty disk.
type disk struct {
	addresses map[fabric.Key]fabric.Address
	bindings  map[fabric.BindingKey]fabric.Binding
	networks  map[vrf.Key]*vrf.Record
	votes     []byte
	metadata  node.StoreMetadata
}

func (d *disk) clone() disk {
	return disk{maps.Clone(d.addresses), maps.Clone(d.bindings), maps.Clone(d.networks), d.votes, d.metadata}
}

func (d *disk) applyBatch(batch *node.StoreBatch) {
	if batch.Clear || d.addresses == nil {
		d.addresses, d.bindings = map[fabric.Key]fabric.Address{}, map[fabric.BindingKey]fabric.Binding{}
		d.networks = map[vrf.Key]*vrf.Record{}
	}
	for _, record := range batch.Networks {
		d.networks[record.Key] = record
	}
	for _, address := range batch.Addresses {
		d.addresses[address.Key] = address
	}
	for _, key := range batch.Deleted {
		delete(d.addresses, key)
	}
	for _, binding := range batch.Bindings {
		d.bindings[binding.BindingKey] = binding
	}
	for _, key := range batch.DeletedBindings {
		delete(d.bindings, key)
	}
	if batch.Votes != nil {
		d.votes = batch.Votes
	}
	d.metadata = batch.Metadata
}

// listBindings returns the bindings in the order of the real store.
func (d *disk) listBindings() []fabric.Binding {
	return slices.SortedFunc(maps.Values(d.bindings), func(first, second fabric.Binding) int { return first.Compare(second.BindingKey) })
}

// loadTables returns the addresses as the real store does.
func (d *disk) loadTables() []table.Segment {
	var loader table.Loader
	for _, key := range slices.SortedFunc(maps.Keys(d.addresses), fabric.Key.Compare) {
		loader.Add(new(d.addresses[key]))
	}
	return loader.Finish()
}

// store is the node.Store of one reflector process.
type store struct {
	world    *world
	disk     *disk
	getFault func() faults.StorageFault
	machine  *reflector.Reflector
	// unread holds the tenant segments of the disk while isLoading. The next part is read at finishesAt.
	unread    []table.Segment
	isLoading bool

	// pending is the commit in progress, and err its result. Without one, finishesAt is Never.
	pending    *node.StoreBatch
	err        error
	finishesAt fabric.Instant
}

// Commit implements node.Store.
func (s *store) Commit(batch *node.StoreBatch) {
	if s.pending != nil {
		panic("Commit was called while a commit is in progress")
	}
	fault := s.getFault()
	s.pending, s.err = batch, nil
	s.finishesAt = s.world.now.Add(fault.Delay + s.world.jitter.drawDelay(s.world.jitter.maxCommitDelay))
	if fault.IsFull {
		s.err = syscall.ENOSPC
	}
}

func (s *store) beginLoad(machine *reflector.Reflector) {
	s.machine, s.unread, s.isLoading = machine, s.disk.loadTables(), true
	machine.BeginRestore(s.disk.metadata)
	machine.RestoreNetworks(slices.Collect(maps.Values(s.disk.networks)))
	machine.RestoreVotes(s.disk.votes)
	s.loadPart()
}

// loadPart reads about half of the remaining tenant segments.
func (s *store) loadPart() {
	count := s.world.jitter.IntN(len(s.unread) + 1)
	s.machine.Restore(s.unread[:count], nil)
	if s.unread = s.unread[count:]; len(s.unread) > 0 {
		s.finishesAt = s.world.now.Add(s.world.jitter.drawDelay(maxLoadDelayRatio * s.world.jitter.maxCommitDelay))
		return
	}
	s.machine.Restore(nil, s.disk.listBindings())
	s.machine.FinishRestore(true)
	s.isLoading, s.finishesAt = false, fabric.Never
}

// finishOperation ends the read or the commit in progress, if it is due.
func (s *store) finishOperation(now fabric.Instant) {
	if s.world.now < s.finishesAt {
		return
	}
	if s.isLoading {
		s.loadPart()
		return
	}
	if s.err == nil {
		s.disk.applyBatch(s.pending)
	}
	s.pending, s.finishesAt = nil, fabric.Never
	s.machine.HandleCommit(now, s.err)
}

// losePower either keeps or drops the commit in progress.
func (s *store) losePower() {
	if s.pending != nil && s.err == nil && s.world.jitter.drawBool() {
		s.disk.applyBatch(s.pending)
	}
}
